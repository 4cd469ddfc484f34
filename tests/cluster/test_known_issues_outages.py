"""Open bugs of Raft, and bugs that need an outage."""

import concurrent.futures
import contextlib
import itertools
import multiprocessing
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import DCFS, import_package, run_command, wait_until
from networked_cluster import NetworkedCluster, enter_namespace
from system_calls import open_descriptor, requires_root

SHARD_ID_SHIFT = 48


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


def publish_files(config, source, target):
    with import_package().Client(config) as client:
        while True:
            client.open(source, "wb").close()
            client.rename(source, target)


def call_new_client(config, method_name, path):
    with import_package().Client(config) as client:
        getattr(client, method_name)(path)


@contextlib.contextmanager
def start_process(function, *arguments):
    """Yields a process that runs `function(*arguments)`, and kills it on exit."""
    process = multiprocessing.get_context("spawn").Process(target=function, args=arguments)
    process.start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


def choose_quorum_of_shard(cluster, shard_id):
    """Returns three servers whose loss leaves only `shard_id` without a quorum. Raft group 0 is the manager."""
    groups = {}
    for server in cluster.get_servers():
        for store in Path(server["directory"]).glob("raft/[0-9]*-*"):
            groups.setdefault(int(store.name.partition("-")[0]), set()).add(server["id"])
    return next(
        server_ids
        for server_ids in itertools.combinations(sorted(groups.pop(shard_id + 1)), 3)
        if all(len(group.intersection(server_ids)) <= 2 for group in groups.values())
    )


def kill_during_prepared_rename(cluster, server_ids, target, executor):
    """Kills `server_ids` while a rename into `target` is prepared, which blocks a listing of `target`."""
    for _ in range(10):
        time.sleep(1)
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        time.sleep(0.1)
        listing = executor.submit(call_new_client, str(cluster.config), "listdir", target)
        if concurrent.futures.wait([listing], timeout=1).not_done:
            cluster.kill_servers(*server_ids)
            return
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGCONT)
    pytest.fail(f"no rename into {target} stayed prepared in 10 attempts")


@pytest.mark.xfail(
    strict=False,
    reason="after an rmdir or rename of a directory that has a rename in doubt, every path through it gives EIO",
)
def test_a_failed_rmdir_behind_a_prepared_rename_blocks_no_other_name(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=3", servers=14, drive_size="64MiB")
    cluster.wait_until_healthy()
    config = str(cluster.config)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with import_package().Client(config) as client, contextlib.ExitStack() as jobs:
            directories = {}
            for path in (f"/directory-{index}" for index in range(12)):
                client.mkdir(path)
                directories[client.stat(path).st_ino >> SHARD_ID_SHIFT] = path
            source, target = directories[1], directories[2]
            client.open(f"{target}/unrelated", "wb").close()
            for index in range(8):
                jobs.enter_context(start_process(publish_files, config, f"{source}/{index}", f"{target}/{index}"))
            wait_until(lambda: all(client.exists(f"{target}/{index}") for index in range(8)))
            kill_during_prepared_rename(cluster, choose_quorum_of_shard(cluster, 1), target, executor)
        time.sleep(8)  # The leases of the killed jobs expire.
        call_new_client(config, "stat", f"{target}/unrelated")
        with pytest.raises(OSError):
            call_new_client(config, "rmdir", target)

    with start_process(call_new_client, config, "stat", f"{target}/unrelated") as process:
        process.join(10)
        assert process.exitcode == 0


def add_firewall_rule(holder, hook, rule):
    """Creates the nftables table `cut` with `rule` in the network namespace of `holder`."""
    table = f"table inet cut {{ chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}"
    run_command(*enter_namespace(holder), "nft", table)


@requires_root
@pytest.mark.xfail(
    strict=False, reason="a server that accepts no new connections stays up while its established ones work"
)
def test_a_server_that_accepts_no_new_connections_does_not_stay_up(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create("--set", "metadata.shards=1", "--set", "rebuild.grace_period=3s")
    cluster.wait_until_healthy()
    time.sleep(5)  # The peers connect for their first probes.
    server_id = min(set(range(12)) - set(cluster.list_leaders_first()))
    # After the hub, each server has a namespace holder and a server process.
    holder = cluster.processes[1 + 2 * server_id]
    add_firewall_rule(holder, "input", "tcp flags & (syn | ack) == syn drop")

    wait_until(lambda: cluster.get_status()["servers"][server_id]["state"] != "up", timeout=40)


@requires_root
@pytest.mark.xfail(
    strict=False,
    reason="the waiting unlink of a killed process whose mount is cut off deletes a file that is synced later",
)
def test_the_unlink_of_a_reaped_process_deletes_no_file_that_is_synced_later(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create("--set", "metadata.shards=1", servers=6)
    writer, reader = cluster.mount(), cluster.mount()
    cluster.client_command = [*enter_namespace(cluster.hub), "setpriv", "--regid=4321", "--clear-groups", DCFS]
    remover = cluster.mount()
    for index in range(5):
        name = f"directory-{index}/checkpoint"
        (writer / name).parent.mkdir()
        try:
            with open_descriptor(writer / name, os.O_CREAT | os.O_RDWR) as descriptor:
                os.write(descriptor, b"old")
                time.sleep(2)
                # The unlink waits at the shard for the paused reader's lease on the directory.
                (reader / name).with_name("absent").exists()
                cluster.mount_processes[reader].send_signal(signal.SIGSTOP)
                time.sleep(0.5)
                os.pwrite(descriptor, b"old", 0)
                with subprocess.Popen(["unlink", remover / name]) as process:
                    time.sleep(0.1)
                    add_firewall_rule(cluster.hub, "output", "meta skgid 4321 drop")
                    process.kill()
                os.pwrite(descriptor, b"new", 0)
                os.fsync(descriptor)
            was_present = (writer / name).exists()
            time.sleep(4)
        finally:
            cluster.mount_processes[reader].send_signal(signal.SIGCONT)
        run_command(*enter_namespace(cluster.hub), "nft", "delete table inet cut")
        os.listdir(remover)
        assert (writer / name).exists() == was_present
