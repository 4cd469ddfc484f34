"""Servers that a restore has revived, although they were removed after the backup."""

import shutil
from pathlib import Path

from harness import make_data, wait_until
from test_metadata_recovery import back_up, start_servers

REMOVED_IDS = [6, 7, 8]


def test_revived_servers_can_be_removed_after_fsck(prepare_cluster):
    cluster = prepare_cluster()
    settings = ["metadata.shards=1", "rebuild.grace_period=3s", "layout.data_pieces=3"]
    cluster.create(*(part for setting in settings for part in ("--set", setting)), servers=9, drive_size="64MiB")
    data = make_data(100000, seed=1)
    (cluster.mount() / "file").write_bytes(data)
    backup = back_up(cluster)
    for server_id in REMOVED_IDS:
        cluster.run_client_command("drain", "--server", server_id)
        cluster.run_client_command("remove", "--server", server_id)
    cluster.kill_servers(*range(9))
    for server in cluster.get_servers():
        shutil.rmtree(Path(server["directory"], "raft"))
    start_servers(cluster, range(6))
    cluster.run_client_command("metadata restore", "--force", backup)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.run_client_command("fsck", check=False).returncode == 0)
    for server_id in REMOVED_IDS:
        wait_until(
            lambda id=server_id: cluster.run_client_command("remove", "--server", id, check=False).returncode == 0
        )
    assert (cluster.mount() / "file").read_bytes() == data
