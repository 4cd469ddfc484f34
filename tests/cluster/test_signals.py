"""Signals to the programs that use a mount, and to the processes of dcfs."""

import fcntl
import multiprocessing
import os
import signal
import time

from harness import wait_until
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
