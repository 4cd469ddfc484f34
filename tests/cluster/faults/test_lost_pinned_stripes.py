"""The status after the loss of stripes that a backup pins."""

import json

from harness import make_data, wait_until
from test_metadata_recovery import MANAGER, back_up, list_replica_stores


def list_replica_server_ids(cluster, raft_group):
    return sorted({server_id for server_id, _ in list_replica_stores(cluster, raft_group)})


def list_unavailable_paths(cluster):
    report = json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)
    return [file["path"] for file in report["affected_files"] if file["unavailable_stripes"]]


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
    wait_until(lambda: cluster.get_status()["health"] == "healthy")
