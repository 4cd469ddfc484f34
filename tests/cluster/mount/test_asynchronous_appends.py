"""RWF_APPEND and RWF_NOAPPEND through io_submit and io_uring, which the kernel's requests do not show."""

import contextlib
import errno
import multiprocessing
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import MIB, make_data
from io_uring import Ring
from system_calls import (
    BLOCK_SIZE,
    KERNEL_VERSION,
    open_descriptor,
    requires_root,
    run_in_children,
    transfer_asynchronously,
)
from test_cached_sizes import RWF_NOAPPEND
from test_mapping_races import repeat_in_child, requires_x86_64

pytestmark = [requires_root, requires_x86_64]


def write_with_io_submit(descriptor, buffer, offset, flags):
    return transfer_asynchronously(descriptor, True, buffer, offset, flags)


def write_with_io_uring(descriptor, buffer, offset, flags):
    ring = Ring(4)
    ring.submit_write(descriptor, buffer, offset, flags)
    result = ring.wait_for_result()
    os.close(ring.descriptor)
    return result


@contextlib.contextmanager
def pause_mount(cluster, mount):
    cluster.mount_processes[mount].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.mount_processes[mount].send_signal(signal.SIGCONT)


@pytest.mark.parametrize("write", [write_with_io_submit, write_with_io_uring])
def test_asynchronous_writes_with_the_append_flag_overwrite_no_append(mounts, write):
    lengths = [100, 100, 5000, 2 * MIB + 1]
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(len(lengths), timeout=60)
    (mounts[0] / "log").touch()

    def append_records(index):
        with open_descriptor(mounts[index % 2] / "log", os.O_WRONLY) as descriptor:
            record = bytearray([index]) * lengths[index]
            record_count = 60 if len(record) < MIB else 10
            barrier.wait()
            results = [write(descriptor, record, 0, os.RWF_APPEND) for _ in range(record_count)]
        assert set(results) <= {len(record), -errno.EIO}
        assert len(record) in results[1:]
        return results.count(len(record))

    counts = run_in_children(append_records, [[index] for index in range(len(lengths))])
    data, offset = (mounts[0] / "log").read_bytes(), 0
    assert [data.count(index) / length for index, length in enumerate(lengths)] == counts
    while offset < len(data):
        length = lengths[data[offset]]
        assert data.count(data[offset], offset, offset + length) == length
        offset += length


@pytest.mark.parametrize("is_entry_reused", [False, True])
def test_an_append_at_an_outdated_size_replaces_no_data(cluster, mounts, is_entry_reused):
    first, second = mounts
    ring, records = Ring(4), [bytearray(make_data(size, seed=size)) for size in (100, 3 * MIB + 1)]
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY) as descriptor:
        ring.submit_write(descriptor, records[0], 0, os.RWF_APPEND)
        assert ring.wait_for_result() == len(records[0])
        os.fsync(descriptor)
        with pause_mount(cluster, second):
            with open(first / "log", "ab") as file:
                file.write(b"other")
            ring.submit_write(descriptor, records[1], 0, os.RWF_APPEND)
            if is_entry_reused:
                ring.erase_entries()
        result = ring.wait_for_result()
    assert result == len(records[1]) or (is_entry_reused and result == -errno.EIO)
    assert hash((first / "log").read_bytes()) == hash(b"other".join([records[0], records[1][: max(result, 0)]]))


def test_the_first_append_of_a_descriptor_fails_at_an_outdated_size_if_its_entry_is_reused(cluster, mounts):
    first, second = mounts
    ring, record = Ring(4), bytearray(3 * MIB)
    # The first submission on a mount waits for the reply to a POLL request.
    with open_descriptor(second / "other", os.O_CREAT | os.O_WRONLY) as descriptor:
        assert write_with_io_uring(descriptor, bytearray(1), 0, 0) == 1
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY) as descriptor:
        with pause_mount(cluster, second):
            (first / "log").write_bytes(b"o" * 4 * MIB)
            ring.submit_write(descriptor, record, 0, os.RWF_APPEND)
            ring.erase_entries()
            time.sleep(0.2)
        result = ring.wait_for_result()
    assert result in (-errno.EIO, len(record))
    assert hash((first / "log").read_bytes()) == hash(b"o" * 4 * MIB + bytes(max(result, 0)))


def test_an_asynchronous_write_at_an_earlier_size_does_not_append(mounts):
    first, second = mounts
    ring, record = Ring(4), bytearray(b"aaaa")
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY) as descriptor:
        ring.submit_write(descriptor, record, 0, os.RWF_APPEND)
        assert ring.wait_for_result() == 4
        with open(first / "log", "ab") as file:
            file.write(b"bbbbbbbb")
        ring.submit_write(descriptor, record, 4)
        assert ring.wait_for_result() == 4
    assert (first / "log").read_bytes() == b"aaaaaaaabbbb"


def test_appends_of_many_vectors_stay_contiguous_beside_stat(mounts):
    vector_size, vector_count, record_count = 1500, 1000, 30
    size = vector_size * vector_count
    (mounts[0] / "log").touch()

    def append_records(descriptor, letter):
        for _ in range(record_count):
            vector = bytearray(letter * vector_size)
            assert transfer_asynchronously(descriptor, True, vector, 0, repeat_count=vector_count) == size

    def append_beside_stat(mount, letter):
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor, ThreadPoolExecutor(1) as pool:
            appends = pool.submit(append_records, descriptor, letter)
            while not appends.done():
                os.fstat(descriptor)
                time.sleep(0.002)
            appends.result()

    run_in_children(append_beside_stat, zip(mounts, (b"a", b"b"), strict=True))
    data = (mounts[0] / "log").read_bytes()
    counts = [data.count(b"a", start, start + size) for start in range(0, len(data), size)]
    assert sorted(counts) == [0] * record_count + [size] * record_count


@pytest.mark.parametrize("call", [os.utime, os.fsync])
def test_a_call_that_locks_the_inode_stalls_no_asynchronous_append(mounts, call):
    (mounts[0] / "log").touch()

    def count_stalled_appends(mount):
        ring, record, durations = Ring(4), bytearray(4096), []
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(40):
                start_time = time.monotonic()
                ring.submit_write(descriptor, record, 0)
                assert ring.wait_for_result() == len(record)
                durations.append(time.monotonic() - start_time)
        return sum(duration >= 1.9 for duration in durations)

    with (
        open_descriptor(mounts[0] / "log", os.O_WRONLY) as descriptor,
        repeat_in_child(lambda: (call(descriptor), time.sleep(0.003))),
    ):
        assert run_in_children(count_stalled_appends, zip(mounts)) == [0, 0]


@pytest.mark.parametrize("engine", ["libaio", "io_uring", "untraced_psync"])
def test_two_mounts_write_disjoint_ranges_of_a_new_file(cluster, engine):
    if engine.startswith("untraced_"):
        cluster.drop_mount_capabilities("sys_ptrace")
    mounts, block_count = (cluster.mount(), cluster.mount()), 16
    for block_size in (MIB, 65536, 47008):
        for is_strided in (True, False) * 2:
            (mounts[0] / "checkpoint").touch()
            command = ["fio", "--thread", f"--ioengine={engine.removeprefix('untraced_')}", "--direct=1", "--iodepth=8"]
            command += ["--fallocate=none", "--create_on_open=1", "--invalidate=0", f"--bs={block_size}"]
            command += [f"--io_size={block_count * block_size}", f"--size={2 * block_count * block_size}"]
            command += [f"--rw=write:{block_size}" if is_strided else "--rw=write"]
            run_length = block_size if is_strided else block_count * block_size
            for index, mount in enumerate(mounts):
                command += [f"--name=rank{index}", f"--filename={mount}/checkpoint", f"--offset={index * run_length}"]
                command += [f"--buffer_pattern={index + 1:#04x}"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert result.returncode == 0, result.stderr
            expected = (b"\1" * run_length + b"\2" * run_length) * (block_count if is_strided else 1)
            assert hash((mounts[1] / "checkpoint").read_bytes()) == hash(expected)
            (mounts[0] / "checkpoint").unlink()


def test_an_append_that_begins_after_an_extension_has_returned_fills_no_hole(cluster, mounts):
    first, second = mounts
    ring, record = Ring(4), bytearray(b"a" * 100)
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY) as descriptor:
        assert write_with_io_uring(descriptor, record, 0, 0) == len(record)
        os.fsync(descriptor)
        with pause_mount(cluster, second):
            with open_descriptor(first / "log", os.O_WRONLY) as other_descriptor:
                os.pwrite(other_descriptor, b"o", MIB)
            ring.submit_write(descriptor, record, 0, os.RWF_APPEND)
            ring.erase_entries()
            time.sleep(0.2)
        result = ring.wait_for_result()
    assert result in (-errno.EIO, len(record))
    expected = record.ljust(MIB, b"\0") + b"o" + record[: max(result, 0)]
    assert hash((first / "log").read_bytes()) == hash(bytes(expected))


@pytest.mark.skipif(KERNEL_VERSION < [6, 9], reason="needs RWF_NOAPPEND")
@pytest.mark.parametrize("write", [write_with_io_submit, write_with_io_uring])
def test_an_asynchronous_write_with_the_no_append_flag_overwrites_an_append_of_another_mount(mounts, write):
    first, second = mounts
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DIRECT) as descriptor:
        os.write(descriptor, b"aaaa")
        with open(first / "log", "ab") as file:
            file.write(b"bbbbbbbb")
        time.sleep(1)  # The mount excludes the earlier size in the background.
        for offset in (4, 8):
            assert write(descriptor, bytearray(b"cc"), offset, RWF_NOAPPEND) == 2
    assert (first / "log").read_bytes() == b"aaaaccbbccbb"


@pytest.mark.skipif(KERNEL_VERSION < [6, 9], reason="needs RWF_NOAPPEND")
def test_a_write_with_the_no_append_flag_whose_entry_is_reused_never_appends(cluster, mounts):
    first, second = mounts
    ring, record = Ring(4), bytearray(b"cc")
    with open_descriptor(second / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor:
        assert write_with_io_uring(descriptor, bytearray(b"aaaa"), 0, 0) == 4
        os.fsync(descriptor)
        with pause_mount(cluster, second):
            with open(first / "log", "ab") as file:
                file.write(b"bbbb")
            ring.submit_write(descriptor, record, 4, RWF_NOAPPEND)
            ring.erase_entries()
            time.sleep(0.2)
        result = ring.wait_for_result()
    assert (result, (first / "log").read_bytes()) in [(-errno.EIO, b"aaaabbbb"), (2, b"aaaaccbb")]


def test_an_uncontended_large_append_succeeds_although_its_entry_is_reused(cluster, mounts):
    ring, record = Ring(4), bytearray(make_data(3 * MIB + 1, seed=1))
    with open_descriptor(mounts[0] / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor:
        assert write_with_io_uring(descriptor, bytearray(b"a"), 0, 0) == 1
        for _ in range(2):
            with pause_mount(cluster, mounts[0]):
                ring.submit_write(descriptor, record, 0)
                ring.erase_entries()
            assert ring.wait_for_result() == len(record)
    assert hash((mounts[1] / "log").read_bytes()) == hash(b"a" + bytes(record) * 2)


def append_beside_sparse_extension(cluster, mounts, first_flags, replace_program=lambda mount: None):
    """Returns True if an append with a reused entry succeeds where a reader has seen a hole."""
    first, second, third = (*mounts, cluster.mount())
    ring, record = Ring(1), bytearray(b"a" * BLOCK_SIZE)
    with (
        ThreadPoolExecutor() as pool,
        open_descriptor(second / "file", os.O_CREAT | os.O_RDWR) as other,
        open_descriptor(first / "file", os.O_WRONLY) as descriptor,
    ):
        # It waits for the reply to a POLL.
        ring.submit_write(descriptor, head := bytearray(b"o" * BLOCK_SIZE), 0, first_flags)
        assert ring.wait_for_result() == len(head)
        os.fsync(descriptor)
        replace_program(first)
        os.pwrite(other, head, 0)
        os.fsync(other)
        with cluster.pause_mount(first):
            ring.submit_write(descriptor, record, 0, os.RWF_APPEND)
            ring.erase_entries()
            time.sleep(0.05)
            extension = pool.submit(os.pwrite, other, head, 3 * BLOCK_SIZE)
            time.sleep(0.2)
            read = pool.submit((third / "file").read_bytes)
            wait([read], timeout=0.5)
        extension.result()
        result, offset = ring.wait_for_result(), os.pread(other, MIB, 0).find(b"a")
    return result >= 0 and read.result()[offset : offset + 1] == b"\0"


def test_a_descriptor_that_has_appended_fills_no_hole_that_was_read(cluster, mounts):
    assert not append_beside_sparse_extension(cluster, mounts, first_flags=os.RWF_APPEND)
