"""Runs the PyTorch examples while two servers are killed. Each example compares its tensors itself.

scripts/test-pytorch runs this file. Its name keeps it out of the other runs of pytest.
"""

import os
import subprocess

import pytest
from harness import MIB, REPOSITORY, run_command, wait_until

EXAMPLES = {
    "data_loader": lambda mounts: ["data_loader.py", "/shards"],
    "torch_save": lambda mounts: ["torch_save.py", "/model.pt"],
    "checkpoint_on_mounts": lambda mounts: ["distributed_checkpoint.py", *(mount / "step" for mount in mounts)],
    "checkpoint_by_fsspec": lambda mounts: ["distributed_checkpoint.py", *["dcfs:///step"] * 4],
    "safetensors": lambda mounts: ["load_safetensors.py", mounts[0], "/model.safetensors"],
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_example_survives_the_loss_of_two_servers(prepare_cluster, name):
    cluster = prepare_cluster()
    # Slow drives make each example last for seconds, so that the servers die while it writes.
    cluster.create("--drive-bandwidth", "3MiB", servers=14)
    script, *arguments = EXAMPLES[name]([cluster.mount() for _ in range(4)])
    command = [os.environ["DCFS_PYTORCH_PYTHON"], REPOSITORY / "examples" / script, *arguments]
    environment = os.environ | {"DCFS_CONFIG": str(cluster.config), "OMP_NUM_THREADS": "1"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            wait_until(
                lambda: process.poll() is not None or cluster.get_status()["capacity"]["used_raw_bytes"] > 10 * MIB, 200
            )
            assert process.poll() is None, "the example ended before the servers were killed"
            cluster.kill_servers(0, 1)
            output = process.communicate(timeout=180)[0]
        finally:
            process.kill()
    assert process.returncode == 0
    assert "are equal" in output


@pytest.mark.parametrize("dlopen_flag", ["RTLD_LOCAL", "RTLD_GLOBAL"])
@pytest.mark.parametrize("is_dcfs_first", [False, True])
def test_the_wheel_works_beside_other_copies_of_its_libraries(cluster, is_dcfs_first, dlopen_flag):
    other_modules = "ssl, torch, pyarrow.parquet, google.protobuf.struct_pb2"
    program = f"""
import os, sys
sys.setdlopenflags(os.RTLD_NOW | os.{dlopen_flag})
import {f"dcfs, {other_modules}" if is_dcfs_first else f"{other_modules}, dcfs"}
table = pyarrow.table({{"number": torch.arange(1000).numpy()}})
client = dcfs.Client(sys.argv[1])
with client.open("/table", "wb") as file:
    pyarrow.parquet.write_table(table, file)
with client.open("/table") as file:
    assert pyarrow.parquet.read_table(pyarrow.BufferReader(file.read())) == table
"""
    run_command(os.environ["DCFS_PYTORCH_PYTHON"], "-c", program, cluster.config)
