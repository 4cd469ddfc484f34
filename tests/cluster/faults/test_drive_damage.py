"""Drives that were damaged or rolled back while their servers were off."""

import json
import os

import test_block_devices
from harness import KIB, MIB, make_data, run_command, wait_until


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

    def is_counted():
        status = cluster.get_status()
        assert status["health"] != "healthy"
        return status["stripes"]["unavailable"] == 1

    wait_until(is_counted, timeout=60)
    assert json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)["stripes"]["unavailable"] == 1


def read_format_id(path):
    with open(path, "rb") as drive:
        return os.pread(drive.fileno(), 8, 24)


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


def test_journals_that_are_damaged_while_all_servers_are_off_lose_nothing(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    mount = cluster.mount()
    files = {f"file-{index}": make_data(4 * KIB << index, index) for index in range(10)}
    for name, data in files.items():
        (mount / name).write_bytes(data)
    drives = [server["drives"][0] for server in cluster.get_servers()]
    format_ids = [read_format_id(drive) for drive in drives]
    cluster.kill_servers(*range(6))
    for drive in drives:
        with open(drive, "r+b") as file:
            # A byte of the first record of the first journal block.
            offset = 4 * KIB + 40
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    mount = cluster.mount()
    assert {name: (mount / name).read_bytes() for name in files} == files
    assert [read_format_id(drive) for drive in drives] == format_ids
