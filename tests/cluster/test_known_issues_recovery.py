"""Open bugs of metadata recovery."""

import json
import shutil
import struct
import time
from pathlib import Path

import pytest
from harness import MIB, make_data, wait_until
from test_metadata_recovery import MANAGER, back_up, list_replica_stores, start_servers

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


def list_replica_server_ids(cluster, raft_group):
    return sorted({server_id for server_id, _ in list_replica_stores(cluster, raft_group)})


def list_unavailable_paths(cluster):
    report = json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)
    return [file["path"] for file in report["affected_files"] if file["unavailable_stripes"]]


def poll_condition(predicate, timeout):
    """Returns once `predicate` holds or `timeout` seconds have passed."""
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.2)


def count_up_servers(cluster):
    output = cluster.run_client_command("status", "--json", check=False).stdout
    return sum(server["state"] == "up" for server in json.loads(output)["servers"]) if output else 0


@pytest.mark.xfail(
    strict=False,
    reason="servers that have lost their `generations` store delete synced data for a superseded manager",
)
def test_servers_without_a_generations_store_delete_nothing_for_a_superseded_manager(prepare_cluster):
    cluster = prepare_cluster()
    server_count, settings = 22, ["--set", "rebuild.grace_period=3s", "--set", "metadata.shards=1"]
    cluster.create(*settings, servers=server_count, drive_size="64MiB")
    lost_ids = list_replica_server_ids(cluster, MANAGER)[:3]
    cluster.kill_servers(*lost_ids)
    cluster.run_client_command("metadata recover-quorum")
    cluster.wait_until_healthy(timeout=20)
    # Each drain moves slots to drives for which the superseded group table does not list them.
    for server_id in sorted(set(range(server_count)) - set(list_replica_server_ids(cluster, "*")))[:4]:
        cluster.run_client_command("drain", "--server", server_id)
    wait_until(lambda: cluster.run_client_command("fsck", check=False).returncode == 0)
    mount = cluster.mount()
    for index in range(40):
        (mount / f"file-{index}").write_bytes(make_data(2 * MIB, index))
    assert list_unavailable_paths(cluster) == []

    servers = cluster.get_servers()
    late_ids = sorted(set(list_replica_server_ids(cluster, MANAGER)) - set(lost_ids))
    early_ids = [server["id"] for server in servers if server["id"] not in late_ids + lost_ids]
    cluster.kill_servers(*early_ids, *late_ids)
    for server_id in early_ids:
        shutil.rmtree(Path(servers[server_id]["directory"], "raft/generations"))
    start_servers(cluster, lost_ids + early_ids)
    time.sleep(18)  # A server deletes a slot 10 s after it finds that the group table does not list it.
    start_servers(cluster, late_ids)
    wait_until(lambda: list_replica_server_ids(cluster, "superseded") and count_up_servers(cluster) == len(servers))
    assert list_unavailable_paths(cluster) == []


@pytest.mark.xfail(
    strict=False,
    reason="a restore that is rehearsed on other servers supersedes the real cluster as soon as it can reach it",
)
def test_a_rehearsed_restore_does_not_supersede_the_real_cluster(prepare_cluster):
    cluster, rehearsal = prepare_cluster(), prepare_cluster()
    # The rehearsal has fewer servers, so its manager keeps the real addresses of the others.
    real_ids, rehearsal_ids = range(8), range(6)
    for instance, server_ids in ((cluster, real_ids), (rehearsal, rehearsal_ids)):
        instance.create("--set", "metadata.shards=1", servers=len(server_ids), drive_size="64MiB")
    backup = back_up(cluster)
    rehearsal.destroy_servers(*rehearsal_ids)
    shutil.copytree(cluster.directory / "credentials", rehearsal.directory / "credentials", dirs_exist_ok=True)

    cluster.kill_servers(*real_ids)
    start_servers(rehearsal, rehearsal_ids)
    rehearsal.run_client_command("metadata restore", backup)
    start_servers(cluster, real_ids)
    # The restored manager calls each absent server at least every 8 s.
    poll_condition(lambda: len(list_replica_stores(cluster, "superseded")) >= 10, timeout=20)
    assert list_replica_stores(cluster, "superseded") == []


@pytest.mark.xfail(
    strict=False,
    reason="after the loss of stripes that a backup pins, deleting the files that fsck names does not restore health",
)
def test_deleting_the_unavailable_files_restores_health_although_pinned_stripes_are_lost(prepare_cluster):
    cluster = prepare_cluster()
    settings = ["metadata.shards=1", "rebuild.grace_period=3s", "compaction.quiet_period=1h"]
    cluster.create(*[part for setting in settings for part in ("--set", setting)], servers=14, drive_size="64MiB")
    mount, names = cluster.mount(), [f"log-{index}" for index in range(10)]
    for name in names:
        for index in range(10):
            with open(mount / name, "ab") as file:
                file.write(make_data(30000, index))
    # Three servers that hold pieces of one stripe, and at most two replicas of each Raft group.
    replica_sets = [set(list_replica_server_ids(cluster, raft_group)) for raft_group in (MANAGER, 1)]
    stripes = [stripe for name in names for stripe in cluster.locate(f"/{name}")]
    candidates = [{piece["server"] for piece in stripe["pieces"][:3]} for stripe in stripes]
    lost_ids = next(ids for ids in candidates if not any(ids <= replica_ids for replica_ids in replica_sets))
    back_up(cluster)
    cluster.run_client_command("config set", "compaction.quiet_period", "1s")
    wait_until(lambda: all(len(cluster.locate(f"/{name}")) == 1 for name in names))

    cluster.kill_servers(*lost_ids)
    for server_id in lost_ids:
        cluster.wait_for_state(server_id, "out")
    for path in list_unavailable_paths(cluster):
        (mount / path.lstrip("/")).unlink()
    wait_until(lambda: not list_unavailable_paths(cluster), timeout=20)
    poll_condition(lambda: cluster.get_status()["health"] == "healthy", timeout=20)
    assert cluster.get_status()["health"] == "healthy"
