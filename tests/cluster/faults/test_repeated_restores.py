"""A backup that is restored twice, or beside its cluster."""

import shutil
import struct
import time
import tomllib
from pathlib import Path

import pytest
from harness import MIB, make_data
from test_metadata_recovery import back_up, enable_shared_client, list_replica_stores, start_servers

PREAMBLE_SIZE = 12
# The record's tag and length, the cluster id with its tag and length, and the tag of the time.
TIME_OFFSET = PREAMBLE_SIZE + 8 + 2 + 34 + 1


def extend_crc32c(checksum, data):
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def move_backup_time_ahead(path):
    contents = bytearray(path.read_bytes())
    contents[TIME_OFFSET + 8] += 1  # The last byte of the varint counts 2^56 ns.
    offset, checksum = PREAMBLE_SIZE, 0
    while offset < len(contents):
        [size] = struct.unpack_from("<I", contents, offset)
        checksum = extend_crc32c(checksum, contents[offset + 8 : offset + 8 + size])
        struct.pack_into("<I", contents, offset + 4, checksum)
        offset += 8 + size
    path.write_bytes(contents)


def test_two_restores_of_a_backup_from_the_future_reuse_no_id(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1")
    backup = back_up(cluster)
    move_backup_time_ahead(backup)
    inodes = []
    for _ in range(2):
        servers = cluster.get_servers()
        server_ids = [server["id"] for server in servers]
        cluster.kill_servers(*server_ids)
        for server in servers:
            shutil.rmtree(Path(server["directory"], "raft"))
        start_servers(cluster, server_ids)
        cluster.run_client_command("metadata restore", backup)
        path = cluster.mount() / "empty"
        path.touch()
        inodes.append(path.stat().st_ino)
    assert inodes[0] != inodes[1]


@pytest.mark.parametrize("copies_drives", [False, True])
def test_a_rehearsed_restore_does_not_supersede_the_real_cluster(prepare_cluster, copies_drives):
    cluster, rehearsal = prepare_cluster(), prepare_cluster()
    # The rehearsal has fewer servers, so the backup has real addresses that it does not replace.
    real_ids, rehearsal_ids = range(8), range(6)
    for instance, server_ids in ((cluster, real_ids), (rehearsal, rehearsal_ids)):
        instance.create("--set", "metadata.shards=1", servers=len(server_ids), drive_size="64MiB")
    data = make_data(MIB, seed=1)
    (cluster.mount() / "file").write_bytes(data)
    backup = back_up(cluster)
    rehearsal.destroy_servers(*rehearsal_ids)
    shutil.copytree(cluster.directory / "credentials", rehearsal.directory / "credentials", dirs_exist_ok=True)

    cluster.kill_servers(*real_ids)
    for original, copy in zip(cluster.get_servers(), rehearsal.get_servers(), strict=False):
        if copies_drives:
            Path(copy["drives"][0]).parent.mkdir(exist_ok=True)
            shutil.copyfile(original["drives"][0], copy["drives"][0])
    start_servers(rehearsal, rehearsal_ids)
    assert "--rehearsal" in rehearsal.run_client_command("metadata restore", backup, check=False).stderr
    rehearsal.run_client_command("metadata restore", "--rehearsal", backup)
    if not copies_drives:
        enable_shared_client(rehearsal)
    start_servers(cluster, real_ids)
    (rehearsal.mount() / "file").unlink()
    time.sleep(10)  # A manager calls each absent server at least every 8 s.
    assert list_replica_stores(cluster, "superseded") == []
    assert (cluster.mount() / "file").read_bytes() == data


@pytest.mark.parametrize("copies_drives", [False, True])
def test_a_rehearsed_restore_does_not_supersede_a_moved_cluster(prepare_cluster, copies_drives):
    original, moved, rehearsal = prepare_cluster(), prepare_cluster(), prepare_cluster()
    rehearsal.base_port = (original.base_port + moved.base_port) // 2  # A worker has the ports of two large clusters.
    server_ids = range(5)
    for cluster in (original, moved, rehearsal):
        cluster.create("--set", "metadata.shards=1", servers=len(server_ids), drive_size="64MiB")
    backup_path = back_up(original)
    original.kill_servers(*server_ids)

    def restore_copy(cluster, flag, drive_source):
        cluster.destroy_servers(*server_ids)
        shutil.copytree(original.directory / "credentials", cluster.directory / "credentials", dirs_exist_ok=True)
        if drive_source is not None:
            for source, target in zip(drive_source.get_servers(), cluster.get_servers(), strict=True):
                Path(target["drives"][0]).parent.mkdir(exist_ok=True)
                shutil.copyfile(source["drives"][0], target["drives"][0])
        start_servers(cluster, server_ids)
        assert "creates a copy" in cluster.run_client_command("metadata restore", flag, backup_path).stdout

    restore_copy(moved, "--move", drive_source=original)
    data = make_data(100000, 0)
    (moved.mount() / "file").write_bytes(data)
    restore_copy(rehearsal, "--rehearsal", drive_source=moved if copies_drives else None)

    live_address = tomllib.loads(moved.config.read_text())["servers"][0]
    config = rehearsal.directory / "config/server-0.toml"
    config.write_text(config.read_text().replace("servers = [", f'servers = ["{live_address}", '))
    rehearsal.kill_servers(0)
    start_servers(rehearsal, [0])
    time.sleep(30)  # The server calls each of its `servers` when it starts, and then one every second.
    assert list_replica_stores(moved, "superseded") == []
    assert (moved.mount() / "file").read_bytes() == data
