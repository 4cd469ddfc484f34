"""Calls that copy from the page cache or use the cached size, on a descriptor from before another mount's change."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, make_data
from system_calls import BLOCK_SIZE, in_each_kernel_mode, open_descriptor, requires_root
from test_kernel_behavior import call_stat_continuously
from test_mapping_races import repeat_in_child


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
@in_each_kernel_mode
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


@in_each_kernel_mode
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


@requires_root
def test_a_copy_from_a_source_that_has_shrunk_keeps_the_stores_behind_its_end(cluster):
    other = cluster.mount()
    # This mount keeps the old size of the source, as any does if the truncation comes during the call.
    cluster.drop_mount_capabilities("sys_ptrace", "dac_read_search")
    mount, data = cluster.mount(), make_data(5000, 1)
    (other / "source").write_bytes(data)
    with open_descriptor(mount / "target", os.O_CREAT | os.O_RDWR) as target, mmap.mmap(-1, 8) as expected:
        os.ftruncate(target, 8 * MIB)
        with mmap.mmap(target, 0) as mapping:

            def increment_counters():
                for counter in (memoryview(mapping)[8000:8008].cast("Q"), memoryview(expected).cast("Q")):
                    counter[0] += 1

            with repeat_in_child(increment_counters):
                for _ in range(40):
                    os.truncate(other / "source", 8 * MIB)
                    with open_descriptor(mount / "source", os.O_RDONLY) as source:
                        os.truncate(other / "source", len(data))
                        length = os.copy_file_range(source, target, 8 * MIB, 0, 0)
                    assert length >= BLOCK_SIZE and os.pread(target, length, 0) == data[:length]
            # The child can have been killed between its two increments.
            assert int.from_bytes(mapping[8000:8008], "little") - int.from_bytes(expected[:], "little") in (0, 1)


def test_a_copy_from_a_source_that_shrinks_keeps_the_first_store_behind_its_end(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", servers=6)
    mount, other = cluster.mount(), cluster.mount()
    initial_size, size = 16 * MIB, 4 * MIB + 100
    for name in ("source", "target"):
        (other / name).touch()
        os.truncate(other / name, initial_size)
    with (
        open_descriptor(mount / "source", os.O_RDONLY) as source,
        open_descriptor(mount / "target", os.O_RDWR) as target,
        mmap.mmap(target, 0) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):
        mapping.madvise(mmap.MADV_RANDOM)
        with cluster.pause_mount(mount):
            os.truncate(other / "source", size)
            copy = pool.submit(os.copy_file_range, source, target, initial_size, 0, 0)
            time.sleep(0.2)
        time.sleep(0.4)  # The copy has buffered its last part, and its commit takes about 1 s.
        mapping[size + 1] = 1
        assert copy.result() >= 4 * MIB
        assert mapping[size + 1] == 1
