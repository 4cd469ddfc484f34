"""Open bugs of the library."""

import pytest
from library_programs import run_python
from test_library_resources import exhaust_heap


@pytest.mark.xfail(
    strict=True, reason="a fork() that takes over 3 s renews no lease, so another client can take the process's lock"
)
def test_a_slow_fork_keeps_the_locks_of_the_parent(cluster):
    # A fork handler that runs after those of libdcfs stands in for copying the page tables of 70 GiB.
    source = """
import ctypes, dcfs, fcntl, os, subprocess, sys

CONTENDER = '''
import contextlib, dcfs, fcntl, time
file = dcfs.Client().open_raw("/lock")
for _ in range(50):
    with contextlib.suppress(BlockingIOError):
        file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
    time.sleep(0.1)
'''
handler = ctypes.CFUNCTYPE(None)(lambda: subprocess.run([sys.executable, "-c", CONTENDER]).check_returncode())
ctypes.CDLL(None)["__register_atfork"](handler, None, None, None)
with dcfs.Client().open_raw("/lock", os.O_CREAT | os.O_RDWR) as file:
    file.flock(fcntl.LOCK_EX)
    if os.fork() == 0:
        os._exit(0)
    file.write(b"record")
"""
    run_python(cluster, source)


@pytest.mark.xfail(strict=False, reason="a heap that stays exhausted for 25 s aborts the process")
def test_a_client_survives_a_heap_that_stays_exhausted(cluster, tmp_path):
    exhaust_heap(cluster, tmp_path, duration_seconds=30)
