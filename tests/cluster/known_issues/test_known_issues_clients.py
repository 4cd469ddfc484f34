"""Open bugs of mounts as clients."""

import contextlib
import fcntl
import mmap
import os
import sys
import time

import pytest
from harness import run_command
from known_issue import expect_known_failure, mark_known_issue
from networked_cluster import NetworkedCluster, configure_network
from test_lock_loss import take_lock_during_pause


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


@mark_known_issue("a process that has lost a lock can store to a page that another has loaded", is_race=True)
def test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "mapped"):
        (mount / name).write_bytes(b"old")
    script = "import mmap, sys; file = open(sys.argv[1], 'r+b'); mmap.mmap(file.fileno(), 0)[0]"
    with (
        open(paused_mount / "lock", "rb") as lock_file,
        open(paused_mount / "mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), contextlib.suppress(OSError):
            run_command(sys.executable, "-c", script, paused_mount / "mapped")
            zeros.readinto(mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
            mapping.flush()
    with expect_known_failure():
        assert (mount / "mapped").read_bytes() == b"old"
