"""In an outage, a close waits for one io_timeout, although it both commits and unlocks."""

import errno
import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import import_package
from system_calls import expect_errno, open_descriptor


def measure_failing_close(close_file):
    start_time = time.monotonic()
    with expect_errno(errno.EIO):
        close_file()
    return time.monotonic() - start_time


def test_the_close_of_a_locked_file_fails_after_one_timeout_and_unlocks_later(cluster, mounts):
    with import_package().Client(cluster.config) as client, ThreadPoolExecutor(2) as pool:
        file = client.open_raw("/library", os.O_WRONLY | os.O_CREAT)
        file.flock(fcntl.LOCK_EX)
        descriptor = os.open(mounts[0] / "mount", os.O_WRONLY | os.O_CREAT)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        server_ids = range(len(cluster.get_servers()))
        os.write(descriptor, b"data")
        file.write(b"data")
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        try:
            durations = list(pool.map(measure_failing_close, [file.close, lambda: os.close(descriptor)]))
        finally:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGCONT)
        assert max(durations) < 45, "two timeouts take 50 s"
        for name, set_lock in (("library", fcntl.flock), ("mount", fcntl.lockf)):
            with open_descriptor(mounts[1] / name, os.O_WRONLY) as other:
                set_lock(other, fcntl.LOCK_EX)
