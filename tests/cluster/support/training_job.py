"""A workload like that of a training job, for tests in which no call may fail."""

import contextlib
import fcntl
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, MIB, make_data

FILE_SIZES = {"weights": 9 * MIB + 17, "optimizer": 300 * KIB, "index": 100}


def check_checkpoint(directory, seed):
    for name, size in FILE_SIZES.items():
        is_intact = (directory / name).read_bytes() == make_data(size, seed)
        assert is_intact, f"{directory / name} differs from the data of seed {seed}"


def write_checkpoint(directory, seed):
    temporary_directory = directory.with_suffix(".tmp")
    temporary_directory.mkdir()
    for name, size in FILE_SIZES.items():
        with open(temporary_directory / name, "wb") as file:
            file.write(make_data(size, seed) + b"truncated")
            file.truncate(size)
            os.fsync(file.fileno())
    temporary_directory.rename(directory)


def run_worker(name, writer_mount, reader_mount, stop_event):
    """Writes checkpoints on one mount and reads them on another. Returns the seconds that each step took."""
    durations = []
    with open(writer_mount / f"{name}.log", "ab", buffering=0) as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        while not durations or not stop_event.wait(0.2):
            step = len(durations)
            start_time = time.monotonic()
            write_checkpoint(writer_mount / f"{name}-{step}", step)
            check_checkpoint(reader_mount / f"{name}-{step}", step)
            log.write(b"%d\n" % step)
            assert (reader_mount / f"{name}.log").read_text().split() == [str(index) for index in range(step + 1)]
            if step >= 2:
                check_checkpoint(reader_mount / f"{name}-{step - 2}", step - 2)
                shutil.rmtree(reader_mount / f"{name}-{step - 2}")
            durations.append(time.monotonic() - start_time)
    return durations


@contextlib.contextmanager
def run_training_job(name, mounts):
    """Runs one worker on each mount during the `with` block, and then raises the first error of any."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(mounts)) as executor:
        workers = [
            executor.submit(run_worker, f"{name}-{index}", mount, mounts[index - 1], stop_event)
            for index, mount in enumerate(mounts)
        ]
        try:
            yield
        finally:
            stop_event.set()
        durations = [duration for worker in workers for duration in worker.result()]
    print(f"{name}: {len(durations)} checkpoints, the slowest in {max(durations):.2f} s")
