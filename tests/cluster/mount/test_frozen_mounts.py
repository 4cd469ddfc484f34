"""A mount that is frozen together with its supervisor."""

import contextlib
import multiprocessing
import os
import signal
import struct
import time
from concurrent.futures import ProcessPoolExecutor, wait

from system_calls import LIBC, open_descriptor, requires_root
from test_mapping_races import repeat_in_child, requires_x86_64
from test_supervisor import list_supervisors
from worker import PINNED_PROCESSOR

pytestmark = requires_root


def set_long_time_slice(process_id, niceness):
    """Linux 6.12 then lets the process run for 100 ms at a time, and so lets one with a low priority wait for long."""
    sched_setattr, attributes = 314, struct.pack("IIQiIQQQ", 48, os.SCHED_OTHER, 0, niceness, 0, 100_000_000, 0, 0)
    assert LIBC.syscall(sched_setattr, process_id, attributes, 0) == 0


def compute_with_long_time_slice():
    os.sched_setaffinity(0, {PINNED_PROCESSOR})
    set_long_time_slice(0, niceness=0)
    while True:
        pass


def get_second_mode(descriptor):
    """Returns the start time and the permissions of the second of two calls."""
    os.fstat(descriptor)
    return time.monotonic(), os.fstat(descriptor).st_mode & 0o777


@requires_x86_64
def test_a_frozen_mount_shows_no_old_mode_of_a_directory(cluster, mounts):
    first, second = mounts
    (second / "directory").mkdir(0o755)
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(first / "directory", os.O_RDONLY))
        executor = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("fork")))
        for _ in range(3):
            caller_id = executor.submit(os.getpid).result()
            os.fstat(descriptor)
            time.sleep(0.1)
        with contextlib.ExitStack() as busy_processes:
            for _ in range(8):
                busy_processes.enter_context(repeat_in_child(compute_with_long_time_slice))
                time.sleep(0.037)
            with cluster.pause_mount(first):
                call = executor.submit(get_second_mode, descriptor)
                time.sleep(0.2)
                os.sched_setaffinity(caller_id, {PINNED_PROCESSOR})
                set_long_time_slice(caller_id, niceness=19)
            time.sleep(0.02)
            mount_process = cluster.mount_processes[first]
            for process_id in (mount_process.pid, *list_supervisors(mount_process)):
                os.kill(process_id, signal.SIGSTOP)
                stack.callback(os.kill, process_id, signal.SIGCONT)
            (second / "directory").chmod(0o700)
            change_time = time.monotonic()
        wait([call], timeout=1)
    start_time, mode = call.result()
    assert start_time < change_time or mode == 0o700
