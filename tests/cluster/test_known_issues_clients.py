"""Open bugs of mounts as clients."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import time

import pytest
from harness import kill_processes, run_command
from networked_cluster import NetworkedCluster, configure_network, enter_namespace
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


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.xfail(
    strict=False, reason="a change that waits at its shard is logged up to 3 s after its mount was cut off and killed"
)
def test_the_call_of_a_killed_mount_that_is_cut_off_takes_no_effect_later(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create("--set", "metadata.shards=1", servers=6)
    writer, remover, reader = cluster.mount(), cluster.mount(), cluster.mount()
    remover_pid = cluster.mount_processes[remover].pid
    with open(writer / "file", "wb", buffering=0) as file, concurrent.futures.ThreadPoolExecutor(1) as pool:
        time.sleep(2)  # A directory may grant no read lease right after a change.
        for mount in (remover, reader):
            assert not (mount / "absent").exists()
        sockets = run_command(*enter_namespace(cluster.hub), "ss", "-Htnp").stdout.splitlines()
        ports = [line.split()[3].rpartition(":")[2] for line in sockets if f"pid={remover_pid}," in line]
        cluster.mount_processes[reader].send_signal(signal.SIGSTOP)
        try:
            time.sleep(0.8)
            file.write(b"old")
            removal = pool.submit(os.unlink, remover / "file")
            time.sleep(0.2)
            configure_network(cluster.hub, *(f"rule add ipproto tcp sport {port} blackhole" for port in ports))
            configure_network(cluster.hub, "route flush cache")
            kill_processes([remover_pid])
            assert removal.exception()
            file.write(b"new")
            os.fsync(file)
            existed = (writer / "file").exists()
            time.sleep(4)
        finally:
            cluster.mount_processes[reader].send_signal(signal.SIGCONT)
    assert (writer / "file").exists() == existed
