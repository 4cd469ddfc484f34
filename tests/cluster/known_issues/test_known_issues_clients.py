"""Open bugs of mounts as clients."""

import contextlib
import errno
import mmap
import os
import sqlite3
import subprocess
import time

import pytest
from known_issue import expect_known_failure, mark_known_issue
from networked_cluster import NetworkedCluster, configure_network
from test_lock_loss import take_lock_during_pause
from test_multi_host import run_ranks


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@mark_known_issue("a writer that reaches the shards but no drive delays other clients' calls on its file by 24 s")
def test_a_writer_without_drives_delays_others_like_one_that_is_cut_off(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create(servers=6)
    writer, other = cluster.mount(), cluster.mount()
    data_ports = [int(server["address"].rpartition(":")[2]) + 1 for server in cluster.get_servers()]
    configure_network(cluster.hub, *(f"rule add ipproto tcp dport {port} blackhole" for port in data_ports))
    descriptor = os.open(writer / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data")
    start_time = time.monotonic()
    (other / "file").stat()
    duration = time.monotonic() - start_time
    with contextlib.suppress(OSError):
        os.close(descriptor)
    with expect_known_failure():
        assert duration < 10


@mark_known_issue("a lost lock fails all descriptors of its file on the mount")
def test_a_lost_lock_fails_no_read_of_a_process_that_never_held_it(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "lock").write_bytes(b"data")
    command = ["flock", paused_mount / "lock", "bash", "-c", "echo; read"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        with (
            open(paused_mount / "lock", "rb", buffering=0) as file,
            take_lock_during_pause(cluster, paused_mount, mount / "lock"),
            expect_known_failure(errno.EIO),
        ):
            assert file.read() == b"data"


@mark_known_issue("each access to the shared index takes its page from another mount", is_race=True)
def test_three_mounts_commit_25_transactions_a_second_in_wal_mode(cluster):
    def measure_rate(rank, mount, wait_for_ranks):
        wait_for_ranks()
        start_time, count = time.monotonic(), 0
        with contextlib.closing(sqlite3.connect(mount / "database", timeout=100, isolation_level=None)) as database:
            while time.monotonic() < start_time + 3:
                database.execute("INSERT INTO entries VALUES (randomblob(3000))")
                database.execute("SELECT count(*) FROM entries").fetchall()
                count += 1
        return count / (time.monotonic() - start_time)

    mounts = [cluster.mount() for _ in range(3)]
    with contextlib.closing(sqlite3.connect(mounts[0] / "database", isolation_level=None)) as database:
        database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE entries (value)")
    rate = sum(run_ranks(measure_rate, mounts * 2))
    with expect_known_failure():
        assert rate >= 25


@mark_known_issue("a page that could be stored to needs a write lease, which waits for old read leases", is_race=True)
def test_a_failover_beside_a_silent_client_delays_no_page_fault_by_over_2_seconds(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=6)
    silent_mount, mount = cluster.mount(), cluster.mount()
    (silent_mount / "file").write_bytes(b"data")
    with (
        open(mount / "file", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open(os.memfd_create("copy"), "wb", buffering=0) as copy,
    ):
        leader_ids = set(cluster.get_status()["metadata"]["leader_servers"])
        with cluster.pause_mount(silent_mount):
            cluster.kill_servers(*leader_ids)
            start_time = time.monotonic()
            copy.write(mapping)  # Unlike a load, it releases the GIL.
            duration = time.monotonic() - start_time
    with expect_known_failure():
        assert duration < 2


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@mark_known_issue("a chown is repeated, with a recall of all pages, whenever another one has come first", is_race=True)
def test_concurrent_chowns_of_a_mapped_file_take_at_most_5_seconds(cluster):
    def measure_longest_call(rank, mount, wait_for_ranks):
        durations = [0]
        with open(mount / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            wait_for_ranks()
            end_time = time.monotonic() + 6
            while (start_time := time.monotonic()) < end_time:
                if rank < len(mounts):
                    os.chown(mount / "file", 70000 + 10 * len(durations) + rank, -1)
                    durations.append(time.monotonic() - start_time)
                else:
                    assert mapping[0] == 0
                    time.sleep(0.02)
        return max(durations)

    mounts = [cluster.mount() for _ in range(3)]
    (mounts[0] / "file").write_bytes(bytes(4096))
    duration = max(run_ranks(measure_longest_call, mounts * 2))
    with expect_known_failure():
        assert duration < 5
