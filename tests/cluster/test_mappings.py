"""Stores to shared mappings beside other writes to the same pages."""

import concurrent.futures
import contextlib
import ctypes
import errno
import mmap
import os

import pytest
from harness import MIB, make_data
from system_calls import BLOCK_SIZE, LIBC, expect_errno, open_descriptor

COPY_LIMIT = 128 * MIB  # kMaxCopyBytes of src/fuse/mapped_pages.cpp.
PUNCH_HOLE_MODE = 3


@contextlib.contextmanager
def map_file(path):
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield descriptor, mapping


def write_synced(path, offset, data):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, data, offset)


def punch_hole(descriptor, offset, length):
    assert LIBC.fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_int64(offset), ctypes.c_int64(length)) == 0


def evict_copies(mount):
    (mount / "large").write_bytes(b"l" * (COPY_LIMIT + MIB))
    with map_file(mount / "large") as (_, mapping):
        assert set(mapping[::BLOCK_SIZE]) == {ord("l")}
    (mount / "large").unlink()


def test_two_mounts_store_to_alternating_bytes_of_one_page(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(BLOCK_SIZE))

    def store_bytes(mapping, first_index):
        for index in range(first_index, 200, 2):
            mapping[index] = index + 1
            mapping.flush()

    with (
        map_file(first / "file") as (_, first_mapping),
        map_file(second / "file") as (_, second_mapping),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        assert first_mapping[0] == second_mapping[0] == 0
        list(pool.map(store_bytes, [first_mapping, second_mapping], [0, 1]))
    assert (first / "file").read_bytes() == bytes(range(1, 201)) + bytes(BLOCK_SIZE - 200)


@pytest.mark.parametrize("writer_index", [0, 1])
def test_stores_keep_concurrent_writes_to_the_same_page(mounts, writer_index):
    first, _ = mounts
    (first / "file").write_bytes(b"a" * 600)

    def write_bytes(descriptor):
        for offset in range(300, 600):
            os.pwrite(descriptor, b"w", offset)

    with (
        open_descriptor(mounts[writer_index] / "file", os.O_WRONLY) as writer,
        map_file(first / "file") as (_, mapping),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        assert mapping[0] == ord("a")
        writes = pool.submit(write_bytes, writer)
        for index in range(300):
            mapping[index] = 0
            mapping.flush()
        writes.result()
    assert (first / "file").read_bytes() == bytes(300) + b"w" * 300


@pytest.mark.parametrize("is_read_before_append", [True, False])
@pytest.mark.parametrize("extension", ["fstat", "write", "flush_and_write", "fallocate"])
def test_a_store_keeps_the_append_of_another_mount(mounts, is_read_before_append, extension):
    first, second = mounts
    (first / "file").write_bytes(b"a" * 100)
    expected = b"ss" + b"a" * 98 + b"b" * 100
    with map_file(first / "file") as (descriptor, mapping):
        if is_read_before_append:
            assert mapping[0] == ord("a")
        with open(second / "file", "ab") as writer:
            writer.write(b"b" * 100)
        mapping[0] = ord("s")
        if extension == "flush_and_write":
            mapping.flush()
        mapping[1] = ord("s")
        if extension == "fstat":
            assert os.fstat(descriptor).st_size == 200
        elif extension == "fallocate":
            os.posix_fallocate(descriptor, 0, 2 * BLOCK_SIZE)
            expected = expected.ljust(2 * BLOCK_SIZE, b"\0")
        else:
            os.pwrite(descriptor, b"w", 2 * BLOCK_SIZE)
            expected = expected.ljust(2 * BLOCK_SIZE, b"\0") + b"w"
        mapping.flush()
    assert (second / "file").read_bytes() == expected


def test_a_clean_page_keeps_the_append_of_another_mount_through_an_extension(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"a" * 100)
    with map_file(first / "file") as (descriptor, mapping):
        with open(second / "file", "ab") as writer:
            writer.write(b"b" * 100)
        assert mapping[0] == ord("a")
        os.pwrite(descriptor, b"w", BLOCK_SIZE)
        mapping[0] = ord("s")
    assert (second / "file").read_bytes() == (b"s" + b"a" * 99 + b"b" * 100).ljust(BLOCK_SIZE, b"\0") + b"w"


def test_zeros_are_stored_over_this_mounts_own_append(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"a" * 100)
    with open_descriptor(first / "file", os.O_RDWR | os.O_APPEND) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        os.write(descriptor, b"b" * 100)
        # Unlike len(mapping), the page reaches the appended bytes. Mapping them again would call fstat().
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(mapping)) + 50, 0, 150)
    assert (second / "file").read_bytes() == b"a" * 50 + bytes(150)


def test_a_page_that_was_read_before_the_writable_open_keeps_a_later_write(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"aaaa")
    with open(first / "file", "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as read_only:
        assert read_only[:] == b"aaaa"
        write_synced(second / "file", 1, b"b")
        with map_file(first / "file") as (descriptor, mapping):
            assert read_only[0] == ord("a")
            write_synced(second / "file", 2, b"c")
            assert os.pread(descriptor, 4, 0) == b"abca"
            mapping[0] = ord("s")
    assert (second / "file").read_bytes() == b"sbca"


def test_a_store_does_not_undo_the_truncation_of_another_mount(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"a" * 100)
    with map_file(first / "file") as (_, mapping):
        mapping[0] = ord("s")
        os.truncate(second / "file", 10)
        mapping.flush()
    assert (second / "file").read_bytes() == b"s" + b"a" * 9


def test_without_a_copy_only_a_conflicting_page_fails(mounts):
    first, second = mounts
    expected = bytearray(make_data(6 * BLOCK_SIZE, seed=0))
    (first / "file").write_bytes(expected)
    with map_file(first / "file") as (descriptor, mapping):
        assert mapping[:] == expected
        evict_copies(first)

        write_synced(second / "file", 100, b"remote")
        expected[100:106] = b"remote"
        mapping[:4] = b"lost"
        mapping[BLOCK_SIZE : BLOCK_SIZE + 4] = expected[BLOCK_SIZE : BLOCK_SIZE + 4] = b"kept"
        with expect_errno(errno.EIO):
            mapping.flush()

        hole_offset = 2 * BLOCK_SIZE + 100
        previous_byte = expected[hole_offset]
        punch_hole(descriptor, hole_offset, BLOCK_SIZE)
        expected[hole_offset : hole_offset + BLOCK_SIZE] = bytes(BLOCK_SIZE)
        mapping[hole_offset] = expected[hole_offset] = previous_byte
        for offset in (3 * BLOCK_SIZE, 4 * BLOCK_SIZE, 5 * BLOCK_SIZE):
            mapping[offset : offset + 4] = expected[offset : offset + 4] = b"kept"
        os.pwrite(descriptor, b"own", 4 * BLOCK_SIZE + 100)
        expected[4 * BLOCK_SIZE + 100 : 4 * BLOCK_SIZE + 103] = b"own"
        os.ftruncate(descriptor, 5 * BLOCK_SIZE + 100)
        os.fsync(descriptor)
        assert (second / "file").read_bytes() == expected[: 5 * BLOCK_SIZE + 100]
