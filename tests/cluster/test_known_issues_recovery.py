"""Open bugs of metadata recovery."""

import json
import shutil
import time
import tomllib
from pathlib import Path

import pytest
from harness import make_data, run_command, wait_until
from known_issue import expect_known_failure, mark_known_issue
from test_metadata_recovery import MANAGER, back_up, erase_stores, list_replica_stores, start_servers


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


@mark_known_issue(
    "after the loss of stripes that a backup pins, deleting the files that fsck names does not restore health",
    is_race=True,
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
    with expect_known_failure():
        assert cluster.get_status()["health"] == "healthy"


@mark_known_issue(
    "a file that was deleted just before the backup is unavailable for 5 minutes after a restore", is_race=True
)
def test_a_file_that_was_deleted_before_the_backup_is_not_unavailable_after_a_restore(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=5, drive_size="64MiB")
    mount = cluster.mount()
    path = mount / "deleted"
    path.write_bytes(make_data(100000, 0))
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] > 0)
    with open(path, "rb"):
        path.unlink()
        backup_path = back_up(cluster)
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] == 0)
    run_command("fusermount3", "-u", mount)
    cluster.mount_processes[mount].wait(60)
    erase_stores(cluster, list_replica_stores(cluster, 1))
    cluster.run_client_command("metadata restore", backup_path)
    with expect_known_failure():
        assert not list_unavailable_paths(cluster)


@mark_known_issue("a rehearsal of a backup from before a move gets the moved cluster's lineage")
@pytest.mark.parametrize("copies_drives", [False, True])
def test_a_rehearsed_restore_does_not_supersede_a_moved_cluster(prepare_cluster, copies_drives):
    original, moved, rehearsal = prepare_cluster(), prepare_cluster(), prepare_cluster()
    rehearsal.base_port = (original.base_port + moved.base_port) // 2  # A worker has the ports of two large clusters.
    server_ids = range(5)
    for cluster in (original, moved, rehearsal):
        cluster.create("--set", "metadata.shards=1", servers=len(server_ids), drive_size="64MiB")
    backup_path = back_up(original)
    original.kill_servers(*server_ids)

    def restore_copy(cluster, drive_source):
        cluster.destroy_servers(*server_ids)
        shutil.copytree(original.directory / "credentials", cluster.directory / "credentials", dirs_exist_ok=True)
        if drive_source is not None:
            for source, target in zip(drive_source.get_servers(), cluster.get_servers(), strict=True):
                Path(target["drives"][0]).parent.mkdir(exist_ok=True)
                shutil.copyfile(source["drives"][0], target["drives"][0])
        start_servers(cluster, server_ids)
        assert "founds a copy" in cluster.run_client_command("metadata restore", backup_path).stdout

    restore_copy(moved, drive_source=original)
    data = make_data(100000, 0)
    (moved.mount() / "file").write_bytes(data)
    restore_copy(rehearsal, drive_source=moved if copies_drives else None)

    live_address = tomllib.loads(moved.config.read_text())["servers"][0]
    config = rehearsal.directory / "config/server-0.toml"
    config.write_text(config.read_text().replace("servers = [", f'servers = ["{live_address}", '))
    rehearsal.kill_servers(0)
    start_servers(rehearsal, [0])
    poll_condition(lambda: list_replica_stores(moved, "superseded"), timeout=30)
    with expect_known_failure():
        assert list_replica_stores(moved, "superseded") == []
    assert (moved.mount() / "file").read_bytes() == data
