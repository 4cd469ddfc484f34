"""What the kernel does with a mount's files on its own: truncations, cached sizes and delayed releases."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import subprocess
import sys
import time

import pytest
from harness import MIB, make_data, run_command
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    expect_errno,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    set_record_lock,
    transfer_asynchronously,
    try_lock,
)
from worker import PINNED_PROCESSOR

MAX_FILE_SIZE = 1 << 62


@contextlib.contextmanager
def call_stat_continuously(path):
    program = "import os, sys\nprint(flush=True)\nwhile True: os.stat(sys.argv[1])"
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            command = [sys.executable, "-c", program, path]
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            process.stdout.readline()
        yield


@contextlib.contextmanager
def delay_releases(mount, control_directory):
    """Queues the mount's background requests in the kernel, as 256 asynchronous reads in progress would."""
    run_command("mount", "-t", "fusectl", "fusectl", control_directory)
    try:
        device = mount.stat().st_dev
        limit = control_directory / str(os.major(device) << 20 | os.minor(device)) / "max_background"
        previous_limit = limit.read_text()
        limit.write_text("0")
        try:
            yield
        finally:
            limit.write_text(previous_limit)
    finally:
        run_command("umount", control_directory)


def test_a_failed_asynchronous_write_keeps_the_data_of_another_mount(mounts):
    first, second = mounts
    data = make_data(10_000, seed=0)
    readable, unreadable = mmap.mmap(-1, BLOCK_SIZE), mmap.mmap(-1, BLOCK_SIZE)
    assert LIBC.mprotect(ctypes.byref(ctypes.c_char.from_buffer(unreadable)), BLOCK_SIZE, 0) == 0
    cases = [
        (os.O_DIRECT, readable, MAX_FILE_SIZE, errno.EFBIG),
        (0, readable, MAX_FILE_SIZE, errno.EFBIG),
        (os.O_DIRECT, unreadable, MIB, errno.EFAULT),
    ]
    for index, (later_flags, case) in enumerate(itertools.product([os.O_DIRECT, 0], cases)):
        open_flags, buffer, offset, expected_errno = case
        name = f"file-{index}"
        with open_descriptor(first / name, os.O_CREAT | os.O_WRONLY | open_flags) as descriptor:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, later_flags)
            os.posix_fallocate(descriptor, 0, 1)
            (second / name).write_bytes(data)
            assert transfer_asynchronously(descriptor, True, buffer, offset) == -expected_errno
            assert (second / name).read_bytes() == data

            with expect_errno(expected_errno):
                os.pwrite(descriptor, buffer, offset)
            os.ftruncate(descriptor, 100)
            assert (second / name).read_bytes() == data[:100]


@requires_root
def test_a_failed_asynchronous_write_truncates_nothing_after_a_read_of_the_capabilities(cluster):
    unreadable = mmap.mmap(-1, BLOCK_SIZE)
    assert LIBC.mprotect(ctypes.byref(ctypes.c_char.from_buffer(unreadable)), BLOCK_SIZE, 0) == 0
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_WRONLY | os.O_DIRECT) as descriptor:
        os.utime(descriptor, (1000, 1000))
        with expect_errno(errno.ENODATA):
            os.getxattr(descriptor, "security.capability")
        assert transfer_asynchronously(descriptor, True, unreadable, MIB) == -errno.EFAULT
        # A truncation to the same size loses only the appends that race with it, but always sets the time.
        assert os.fstat(descriptor).st_mtime == 1000


@in_each_kernel_mode
def test_seek_to_the_end_sees_each_append_while_other_processes_call_stat(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        call_stat_continuously(second / "file"),
    ):
        for size in range(1, 400):
            os.write(writer, b"x")
            assert os.lseek(reader, 0, os.SEEK_END) == size


@in_each_kernel_mode
def test_copy_file_range_copies_each_append_while_other_processes_call_stat(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as writer,
        open_descriptor(second / "copy", os.O_CREAT | os.O_WRONLY) as copy,
        call_stat_continuously(second / "file"),
    ):
        for size in range(1, 400):
            os.write(writer, b"x")
            with open_descriptor(second / "file", os.O_RDONLY) as reader:
                assert os.copy_file_range(reader, copy, MIB, 0, 0) == size


@requires_root
@pytest.mark.parametrize(
    "lock_file",
    [
        lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
        lambda descriptor: set_record_lock(descriptor, fcntl.F_WRLCK, 0, 0),
    ],
    ids=["flock", "open_file_description"],
)
def test_a_delayed_release_keeps_the_lock_of_a_later_open(mounts, tmp_path, lock_file):
    first, second = mounts
    (first / "file").touch()
    with contextlib.ExitStack() as stack:
        # The kernel derives a lock's owner from the address of the open file, which it soon reuses on the same CPU.
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, [PINNED_PROCESSOR])
        with delay_releases(first, tmp_path):
            with open_descriptor(first / "file", os.O_RDWR) as descriptor:
                lock_file(descriptor)
            descriptors = [stack.enter_context(open_descriptor(first / "file", os.O_RDWR)) for _ in range(8)]
            is_locked = any(try_lock(lambda descriptor=descriptor: lock_file(descriptor)) for descriptor in descriptors)
        # The next background request sends the queued one.
        (first / "other").touch()
        time.sleep(0.5)
        with open_descriptor(second / "file", os.O_RDWR) as descriptor:
            assert try_lock(lambda: lock_file(descriptor)) != is_locked
