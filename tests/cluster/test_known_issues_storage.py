"""Open bugs of the drives and their status. Each test asserts the right behaviour."""

import json
import os
import signal
import time

import pytest
import test_block_devices
from harness import KIB, MIB, make_data, run_command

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


def read_format_id(path):
    with open(path, "rb") as drive:
        return os.pread(drive.fileno(), 8, 24)


@pytest.mark.xfail(strict=True, reason="a drive that has grown loses its contents if its first superblock is wiped")
def test_a_grown_drive_survives_the_loss_of_its_first_superblock(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    drive = cluster.get_servers()[5]["drives"][0]
    cluster.kill_servers(5)
    cluster.wait_for_state(5, "down")
    format_id = read_format_id(drive)
    os.truncate(drive, 128 * MIB)
    test_block_devices.write_at(drive, 0, bytes(4 * KIB))
    cluster.run_cluster_command("start", "--server", 5)
    cluster.wait_for_state(5, "up")
    assert read_format_id(drive) == format_id
