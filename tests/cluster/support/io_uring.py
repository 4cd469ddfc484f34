"""A minimal io_uring for writes."""

import ctypes
import mmap
import os
import struct

from system_calls import LIBC

IO_URING_SETUP, IO_URING_ENTER = 425, 426
IORING_OFF_SQES = 0x10000000
IORING_OP_NOP, IORING_OP_WRITEV, IORING_OP_WRITE = 0, 2, 23
IORING_ENTER_GETEVENTS = 1


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    def __init__(self, entry_count):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = LIBC.syscall(IO_URING_SETUP, entry_count, parameters)
        assert self.descriptor >= 0, os.strerror(ctypes.get_errno())
        self.entry_count, self.completion_count = struct.unpack_from("II", parameters)
        self.sq_tail, self.sq_array = struct.unpack_from("4xI16xI", parameters, 40)
        self.cq_head, self.cqes = struct.unpack_from("I16xI", parameters, 80)
        self.queues = mmap.mmap(self.descriptor, self.sq_array + 4 * self.entry_count)
        self.entries = mmap.mmap(self.descriptor, 64 * self.entry_count, offset=IORING_OFF_SQES)
        self.submitted_count = self.completed_count = 0

    def submit_write(self, descriptor, buffer, offset, flags=0):
        """`buffer` must exist until wait_for_result() returns."""
        self.submit_entry(IORING_OP_WRITE, descriptor, offset, get_address(buffer), len(buffer), flags)

    def submit_vectored_write(self, descriptor, segments, offset):
        self.vectors = bytearray(b"".join(struct.pack("QQ", get_address(part), len(part)) for part in segments))
        self.submit_entry(IORING_OP_WRITEV, descriptor, offset, get_address(self.vectors), len(segments), 0)

    def submit_entry(self, *entry):
        index = self.submitted_count % self.entry_count
        struct.pack_into("B3xiqQII32x", self.entries, 64 * index, *entry)
        struct.pack_into("I", self.queues, self.sq_array + 4 * index, index)
        self.submitted_count += 1
        struct.pack_into("I", self.queues, self.sq_tail, self.submitted_count)
        assert LIBC.syscall(IO_URING_ENTER, self.descriptor, 1, 0, 0, None, None) == 1

    def erase_entries(self):
        """Has the effect of later submissions, which reuse the entries."""
        self.entries[:] = bytes([IORING_OP_NOP]) * len(self.entries)

    def wait_for_result(self):
        assert LIBC.syscall(IO_URING_ENTER, self.descriptor, 0, 1, IORING_ENTER_GETEVENTS, None, None) == 0
        index = self.completed_count % self.completion_count
        (result,) = struct.unpack_from("8xi", self.queues, self.cqes + 16 * index)
        self.completed_count += 1
        struct.pack_into("I", self.queues, self.cq_head, self.completed_count)
        return result
