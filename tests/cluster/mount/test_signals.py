"""Signals to the programs that use a mount, and to the processes of dcfs."""

import contextlib
import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import time

from harness import MIB, wait_until
from system_calls import open_descriptor, try_lock


def test_killed_processes_exit_during_an_outage_and_lose_no_writes(cluster, mounts):
    first, second = mounts
    server_ids = range(len(cluster.get_servers()))
    context = multiprocessing.get_context("fork")
    cases = [
        (signal.SIGKILL, lambda _: signal.pause()),
        (signal.SIGTERM, lambda _: signal.pause()),
        (signal.SIGKILL, os.fsync),
        (signal.SIGKILL, lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX)),
        (signal.SIGKILL, lambda _: (first / "directory").mkdir()),
    ]
    barrier = context.Barrier(len(cases) + 1, timeout=60)

    def write_and_block(case_index, block):
        for index in range(8):
            descriptor = os.open(first / f"file-{case_index}-{index}", os.O_CREAT | os.O_WRONLY)
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            os.write(descriptor, b"data")
        barrier.wait()
        barrier.wait()
        block(descriptor)
        signal.pause()

    processes = [context.Process(target=write_and_block, args=(index, case[1])) for index, case in enumerate(cases)]
    for process in processes:
        process.start()
    barrier.wait()
    try:
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        barrier.wait()
        time.sleep(0.2)
        for process, (signal_number, _) in zip(processes, cases, strict=True):
            os.kill(process.pid, signal_number)
        # Below the timeout of a single operation.
        wait_until(lambda: not any(process.is_alive() for process in processes), timeout=20)
    finally:
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGCONT)

    paths = list(second.glob("file-*"))
    assert [path.read_bytes() for path in paths] == [b"data"] * 8 * len(cases)
    for path in paths:
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            wait_until(
                lambda descriptor=descriptor: try_lock(lambda: fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB))
            )


def test_a_mount_survives_sighup_and_logs_why_it_ends(cluster):
    mount = cluster.mount()
    process = cluster.mount_processes[mount]
    process.send_signal(signal.SIGHUP)
    (mount / "file").write_bytes(b"data")
    process.terminate()
    assert process.wait(30) == 0
    assert "ends: signal 15" in (cluster.directory / "logs/mount-0.log").read_text()


def test_an_abort_leaves_a_backtrace(cluster):
    process = cluster.mount_processes[cluster.mount()]
    process.send_signal(signal.SIGABRT)
    cluster.signal_server(0, signal.SIGABRT)
    assert process.wait(30) == -signal.SIGABRT
    logs = [cluster.directory / "logs" / name for name in ("mount-0.log", "server-0.log")]
    wait_until(lambda: all("SIGABRT; backtrace:" in log.read_text() and "(main+" in log.read_text() for log in logs))


@contextlib.contextmanager
def kill_during_outage(cluster, function):
    """Kills a child after it has called `function`, while the servers are paused. It stays a zombie in the block."""
    context = multiprocessing.get_context("fork")
    is_ready, server_ids = context.Event(), range(len(cluster.get_servers()))
    process = context.Process(target=lambda: (function(), is_ready.set(), signal.pause()))
    process.start()
    try:
        assert is_ready.wait(60)
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        process.kill()
        time.sleep(2.5)  # The mount cancels the requests of a killed thread after at most 2 s.
    finally:
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGCONT)
        process.kill()
    yield
    process.join()


def test_a_killed_process_keeps_its_stores_to_a_mapping(cluster, mounts):
    (mounts[1] / "file").write_bytes(bytes(MIB))

    def store():
        mapping = mmap.mmap(os.open(mounts[0] / "file", os.O_RDWR), 0)
        mapping.write(b"s" * MIB)
        return mapping

    with kill_during_outage(cluster, store):
        assert (mounts[1] / "file").read_bytes().count(b"s") == MIB


def test_a_killed_process_with_a_dirty_page_exits_in_an_outage(cluster):
    cluster.mount_options = ["io_timeout=unlimited"]
    path = cluster.mount() / "file"
    path.write_bytes(bytes(4096))
    script = (
        "import mmap, os, sys; m = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); m[0] = 1; print(flush=True); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", script, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        process.stdout.readline()
        time.sleep(4)  # The mount returns its unused space credit after 2 s.
        server_ids = range(len(cluster.get_servers()))
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        time.sleep(0.5)
        process.kill()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(8)
        has_exited = process.poll() is not None
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGCONT)
    assert has_exited
    assert path.read_bytes()[0] == 1


def test_a_killed_writer_releases_its_flock(cluster, mounts):
    def lock_and_write():
        descriptor = os.open(mounts[0] / "file", os.O_CREAT | os.O_WRONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"data")

    with kill_during_outage(cluster, lock_and_write), open_descriptor(mounts[1] / "file", os.O_RDONLY) as descriptor:
        wait_until(lambda: try_lock(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)), timeout=30)


def test_a_writer_that_is_killed_while_it_waits_fails_no_other_descriptor(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", servers=6)
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        writer = multiprocessing.get_context("fork").Process(target=os.pwrite, args=(descriptor, bytes(128 * MIB), 1))
        writer.start()
        wait_until(lambda: os.fstat(descriptor).st_size > MIB)
        server_ids = range(6)
        try:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGSTOP)
            time.sleep(0.5)  # The writer reaches the limit of buffered bytes.
            writer.kill()
            writer.join()
        finally:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGCONT)
        assert os.pwrite(descriptor, b"s", 0) == 1
        os.fsync(descriptor)
