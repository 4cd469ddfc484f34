"""Stores to shared mappings beside other writes to the same pages."""

import concurrent.futures
import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import signal
import struct
import time
from pathlib import Path

import pytest
from harness import MIB, wait_until
from system_calls import (
    BLOCK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    allocate_range,
    expect_errno,
    open_descriptor,
    run_in_children,
)


@contextlib.contextmanager
def map_file(path):
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield descriptor, mapping


def is_loadable(mapping):
    """Lets the kernel load from `mapping`, so that a failed page fault gives EFAULT instead of SIGBUS."""
    with open(os.memfd_create("copy"), "wb", buffering=0) as copy:
        try:
            copy.write(mapping)
        except OSError as error:
            assert error.errno == errno.EFAULT
            return False
    return True


def write_synced(path, offset, data):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, data, offset)


def repeat_for(duration):
    deadline = time.monotonic() + duration
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(1))


def run_concurrently(*functions):
    """Uses processes, because a page fault blocks all threads of an interpreter."""
    return run_in_children(lambda function: function(), [[function] for function in functions])


def increment_counters(path, index, page_count):
    """Increments the 8-byte counter `index` of each page, and returns how often."""
    with map_file(path) as (_, mapping), memoryview(mapping).cast("Q") as counters:
        for count in repeat_for(2):
            for position in range(index, page_count * BLOCK_SIZE // 8, BLOCK_SIZE // 8):
                counters[position] += 1
                assert counters[position] == count
    return count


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


def test_mappings_show_each_write_and_each_store_of_another_mount(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(reader, 0, mmap.MAP_SHARED, mmap.PROT_READ) as shared,
        mmap.mmap(reader, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as private,
        map_file(first / "file") as (writer, mapping),
    ):
        for value in range(1, 40):
            os.pwrite(writer, bytes([value]), 0)
            assert shared[0] == private[0] == value
            mapping[BLOCK_SIZE] = value
            assert shared[BLOCK_SIZE] == private[BLOCK_SIZE] == value
            mapping[1] = value
            allocate_range(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1)
            assert shared[:2] == private[:2] == bytes([0, value])


def test_a_store_of_the_earlier_value_replaces_the_write_of_another_mount(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"a")
    with map_file(first / "file") as (_, mapping):
        assert mapping[:] == b"a"
        write_synced(second / "file", 0, b"b")
        mapping[:] = b"a"
    assert (second / "file").read_bytes() == b"a"


def test_counters_in_shared_pages_survive_truncations_appends_and_syncs_on_both_mounts(mounts):
    page_count = 8
    size = page_count * BLOCK_SIZE
    paths = [mount / "file" for mount in mounts]
    paths[0].write_bytes(bytes(size))

    def change_file(path):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for count in repeat_for(2):
                os.ftruncate(descriptor, size + 8 * BLOCK_SIZE)
                os.write(descriptor, bytes(8))
                os.ftruncate(descriptor, size + count % 3 * 8)
                os.fsync(descriptor)

    counts = run_concurrently(
        *(lambda index=index: increment_counters(paths[index % 2], index, page_count) for index in range(4)),
        *(lambda path=path: change_file(path) for path in paths),
    )[:4]
    assert paths[1].read_bytes()[:size] == struct.pack("4Q", *counts).ljust(BLOCK_SIZE, b"\0") * page_count


def test_a_fenced_mount_discards_its_stores_and_reports_it(cluster, mounts):
    first, second = mounts
    for name in ("shared", "private"):
        (first / name).write_bytes(b"aaaa")
    descriptor = os.open(first / "shared", os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping, map_file(first / "private") as (_, private_mapping):
        mapping[0] = private_mapping[0] = ord("s")
        cluster.mount_processes[first].send_signal(signal.SIGSTOP)
        try:
            write_synced(second / "shared", 1, b"b")
        finally:
            cluster.mount_processes[first].send_signal(signal.SIGCONT)
        for sync in (mapping.flush, lambda: os.fsync(descriptor), lambda: os.close(descriptor)):
            with expect_errno(errno.EIO):
                sync()
        wait_until(lambda: not is_loadable(mapping))
        with map_file(first / "shared") as (_, new_mapping):
            assert new_mapping[:] == b"abaa"
        private_mapping.flush()
    assert (second / "shared").read_bytes() == b"abaa"
    assert (second / "private").read_bytes() == b"saaa"


def test_a_mount_that_is_killed_during_an_invalidation_exits(cluster, mounts):
    first, second = mounts
    size = 64 * MIB
    process = cluster.mount_processes[first]

    def is_waiting_for_write_back():
        tasks = f"/proc/{process.pid}/task"
        return any("State:\tD" in Path(tasks, name, "status").read_text() for name in os.listdir(tasks))

    def try_kill_during_invalidation(name):
        """Returns False if the invalidation has ended before it was observed."""
        (first / name).touch()
        os.truncate(first / name, size)
        descriptor = os.open(first / name, os.O_RDWR)
        with mmap.mmap(descriptor, 0) as mapping, concurrent.futures.ThreadPoolExecutor() as pool:
            os.close(descriptor)
            mapping[:] = b"s" * size
            truncation = pool.submit(os.truncate, second / name, 0)
            while not is_waiting_for_write_back():
                if truncation.done():
                    truncation.result()
                    return False
            process.kill()
            process.wait(30)
            truncation.result()
        return True

    assert any(try_kill_during_invalidation(f"file-{index}") for index in range(10))


def test_the_block_count_includes_the_stores_of_another_mount(mounts):
    first, second = mounts
    (first / "file").touch()
    os.truncate(first / "file", MIB)
    with map_file(first / "file") as (_, mapping):
        mapping[0] = 1
        assert (second / "file").stat().st_blocks > 0
