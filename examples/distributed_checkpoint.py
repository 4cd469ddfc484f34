"""Saves a sharded checkpoint from one rank per directory, and loads it with another sharding.

The directories are views of the same one: python distributed_checkpoint.py /mnt/a/step /mnt/b/step dcfs:///step
"""

import os
import sys
import tempfile

import torch
import torch.distributed as distributed
import torch.distributed.checkpoint as checkpoint
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

TENSOR_COUNT = 8
SHAPE = (2048, 2048)


def run_rank(rank: int, directories: list[str], rendezvous_path: str) -> None:
    distributed.init_process_group("gloo", f"file://{rendezvous_path}", rank=rank, world_size=len(directories))
    mesh = init_device_mesh("cpu", (len(directories),))
    torch.manual_seed(0)
    expected = {f"weight-{index}": torch.randn(SHAPE) for index in range(TENSOR_COUNT)}

    by_row = {name: distribute_tensor(tensor, mesh, [Shard(0)]) for name, tensor in expected.items()}
    checkpoint.save(by_row, checkpoint_id=directories[rank])

    by_column = {name: distribute_tensor(torch.zeros(SHAPE), mesh, [Shard(1)]) for name in expected}
    checkpoint.load(by_column, checkpoint_id=directories[rank])
    assert all(torch.equal(by_column[name].full_tensor(), tensor) for name, tensor in expected.items())
    print(f"rank {rank}: {len(expected)} tensors are equal")
    distributed.destroy_process_group()


if __name__ == "__main__":
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.spawn(run_rank, (sys.argv[1:], f"{directory}/rendezvous"), len(sys.argv) - 1)
