"""Open bugs of Raft, and bugs that need an outage."""

import os
import shutil
import signal
import time

import pytest
from harness import wait_until
from known_issue import expect_known_failure, mark_known_issue


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", "--set", "rebuild.grace_period=1h", servers=5, drive_size="64MiB")
    cluster.wait_until_healthy()
    return cluster


@mark_known_issue(
    "with two replicas rolled back and a third absent, a change from the last 100 ms is lost without a report",
    is_race=True,
)
def test_a_change_from_just_before_a_triple_fault_is_kept_or_reported(cluster):
    directories = [server["directory"] for server in cluster.get_servers()]
    mount = cluster.mount()
    cluster.kill_servers(3, 4)
    os.mkdir(mount / "old")
    for server_id in (0, 1):
        cluster.signal_server(server_id, signal.SIGSTOP)
        shutil.copytree(f"{directories[server_id]}/raft", f"{directories[server_id]}/old-raft")
        cluster.signal_server(server_id, signal.SIGCONT)
    os.mkdir(mount / "new")
    cluster.kill_servers(2, 0, 1)
    for server_id in (0, 1):
        shutil.rmtree(f"{directories[server_id]}/raft")
        os.rename(f"{directories[server_id]}/old-raft", f"{directories[server_id]}/raft")

    for server_id in (0, 1, 3, 4):
        cluster.run_cluster_command("start", "--server", server_id)
    later_mount = cluster.mount()
    cluster.run_cluster_command("start", "--server", 2)
    wait_until(lambda: cluster.get_status()["servers"][2]["state"] == "up")
    time.sleep(5)
    with expect_known_failure():
        assert (later_mount / "new").exists() or "lost committed" in cluster.run_client_command("events").stdout
