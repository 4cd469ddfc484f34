"""Open bugs of metadata recovery."""

import shutil
import struct
from pathlib import Path

import pytest
from test_metadata_recovery import back_up, start_servers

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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="two restores of a backup that is dated in the future reuse ids if every store was lost in between",
)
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
    if inodes[0] == inodes[1]:
        pytest.fail(f"both files have inode {inodes[0]}")
