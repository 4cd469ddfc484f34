"""Calls that copy from the page cache or use the cached size, on a descriptor from before another mount's change."""

import os

import pytest
from harness import MIB, make_data
from system_calls import open_descriptor
from test_kernel_behavior import call_stat_continuously


def read_with_sendfile(descriptor):
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, 0, MIB), 0)


def read_with_splice(descriptor):
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader:
        with open(write_end, "wb"):
            os.splice(descriptor, write_end, MIB, offset_src=0)
        return reader.read()


@pytest.mark.parametrize("read_file", [read_with_sendfile, read_with_splice])
def test_a_copy_sees_each_overwrite_and_extension_of_another_mount(mounts, read_file):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
    ):
        for seed, size in enumerate([100, 100, 5000, 5000, 20000]):
            data = make_data(size, seed)
            os.pwrite(writer, data, 0)
            assert read_file(reader) == data


def test_the_position_after_an_append_includes_the_earlier_append_of_another_mount(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor,
        open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as other,
    ):
        for size in range(110, 1100, 110):
            os.write(other, bytes(100))
            os.write(descriptor, bytes(10))
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == size


def test_seek_to_the_end_sees_each_truncation_while_other_processes_call_stat(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        call_stat_continuously(second / "file"),
    ):
        for size in [100000, 10] * 200:
            os.ftruncate(writer, size)
            assert os.lseek(reader, 0, os.SEEK_END) == size
