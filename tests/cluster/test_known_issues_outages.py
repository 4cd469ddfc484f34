"""Open bugs of Raft, and bugs that need an outage."""

import os
import shutil
import signal
import time

import pytest
from harness import wait_until


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", "--set", "rebuild.grace_period=1h", servers=5, drive_size="64MiB")
    cluster.wait_until_healthy()
    return cluster


def count_leaderships(cluster, server_id):
    """Returns 1 while the server leads shard 0, and otherwise 0."""
    lines = (cluster.directory / f"logs/server-{server_id}.log").read_text().splitlines()
    return sum(("leads term" in line) - ("stops leading" in line) for line in lines if "Raft group 1: replica" in line)


@pytest.mark.xfail(
    strict=False, reason="a leader that turns slow within 3 s of two handovers for slowness stays for 6.4 s or more"
)
def test_each_of_four_leaders_that_are_starved_in_turn_hands_over(cluster):
    for _ in range(4):
        wait_until(lambda: any(count_leaderships(cluster, server_id) for server_id in range(5)))
        leader = next(server_id for server_id in range(5) if count_leaderships(cluster, server_id))
        deadline = time.monotonic() + 5
        while count_leaderships(cluster, leader):
            assert time.monotonic() < deadline
            for signal_number, duration in ((signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.02)):
                cluster.signal_server(leader, signal_number)
                time.sleep(duration)


@pytest.mark.xfail(
    strict=False,
    reason="with two replicas rolled back and a third absent, a change from the last 100 ms is lost without a report",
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
    assert (later_mount / "new").exists() or "lost committed" in cluster.run_client_command("events").stdout
