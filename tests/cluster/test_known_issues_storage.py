"""Open bugs of the drives and their status. Each test asserts the right behaviour."""

import json
import signal
import time

import pytest
import test_block_devices
from harness import KIB, make_data, run_command

create_device = test_block_devices.create_device


@test_block_devices.pytestmark
@pytest.mark.xfail(
    strict=True, reason="a server that is killed while a drive hangs keeps its ports until the drive answers"
)
def test_a_killed_server_restarts_while_one_of_its_drives_hangs(create_device, prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="128MiB")
    test_block_devices.check_restart_beside_hung_drive(cluster, create_device, tmp_path, signal.SIGKILL)


@pytest.mark.xfail(
    strict=False,
    reason="after a power cut with an old disk and two absent servers, small files give EIO under a healthy status",
)
def test_the_status_counts_stripes_that_only_absent_servers_have(prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", "--set", "layout.data_pieces=4", servers=9, drive_size="64MiB")
    drives = [server["drives"][0] for server in cluster.get_servers()]
    for index, drive in enumerate(drives):
        run_command("cp", "--sparse=always", drive, tmp_path / f"old-{index}")
    (cluster.mount() / "file").write_bytes(make_data(4 * KIB, 1))
    old_server, *absent_servers = (piece["server"] for piece in cluster.locate("/file")[0]["pieces"])

    cluster.kill_servers(*range(9))
    run_command("cp", "--sparse=always", tmp_path / f"old-{old_server}", drives[old_server])
    for server_id in set(range(9)) - set(absent_servers):
        cluster.run_cluster_command("start", "--server", server_id)
    for server_id in absent_servers:
        cluster.wait_for_state(server_id, "out")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert cluster.get_status()["health"] != "healthy"
        time.sleep(0.5)
    assert json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)["stripes"]["unavailable"] == 1
