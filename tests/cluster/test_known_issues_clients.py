"""Open bugs of mounts as clients."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import time

import pytest
from harness import kill_processes
from networked_cluster import NetworkedCluster, configure_network
from test_lock_loss import take_lock_during_pause


@pytest.mark.xfail(
    strict=False, reason="the kernel passes no syncfs to the mount, so a crash within a second of it loses writes"
)
def test_syncfs_commits_buffered_writes(cluster, mounts):
    descriptor = os.open(mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data")
    assert ctypes.CDLL(None).syncfs(descriptor) == 0
    kill_processes([cluster.mount_processes[mounts[0]].pid])
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert (mounts[1] / "file").read_bytes() == b"data"


@pytest.mark.xfail(strict=True, reason="a process that has lost a lock can still store to a mapping of another file")
def test_a_process_that_has_lost_a_lock_changes_no_mapped_file(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "mapped"):
        (mount / name).write_bytes(b"old")
    with (
        open(paused_mount / "lock", "rb") as lock_file,
        open(paused_mount / "mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), contextlib.suppress(OSError):
            zeros.readinto(mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
            mapping.flush()
    assert (mount / "mapped").read_bytes() == b"old"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.xfail(
    strict=True, reason="a writer that reaches the shards but no drive delays other clients' calls on its file by 24 s"
)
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
    assert duration < 10
