"""Open bugs of metadata recovery."""

import json
import time

import pytest
from harness import make_data, run_command, wait_until
from test_metadata_recovery import MANAGER, back_up, erase_stores, list_replica_stores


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


@pytest.mark.xfail(
    strict=False, reason="a file that was deleted just before the backup is unavailable for 5 minutes after a restore"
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
    assert not list_unavailable_paths(cluster)
