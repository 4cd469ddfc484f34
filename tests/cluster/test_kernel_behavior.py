"""What the kernel does with a mount's files on its own: truncations, cached sizes and delayed releases."""

import ctypes
import errno
import fcntl
import mmap
import os

from harness import MIB, make_data
from system_calls import BLOCK_SIZE, LIBC, expect_errno, open_descriptor, transfer_asynchronously

MAX_FILE_SIZE = 1 << 62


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
    for index, (open_flags, buffer, offset, expected_errno) in enumerate(cases):
        name = f"file-{index}"
        with open_descriptor(first / name, os.O_CREAT | os.O_WRONLY | open_flags) as descriptor:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            os.posix_fallocate(descriptor, 0, 1)
            (second / name).write_bytes(data)
            assert transfer_asynchronously(descriptor, True, buffer, offset) == -expected_errno
            assert (second / name).read_bytes() == data

            with expect_errno(expected_errno):
                os.pwrite(descriptor, buffer, offset)
            os.ftruncate(descriptor, 100)
            assert (second / name).read_bytes() == data[:100]
