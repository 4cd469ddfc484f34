"""Coherence between two mounts in the cases where the kernel splits, queues or caches a call."""

import concurrent.futures
import contextlib
import fcntl
import itertools
import mmap
import os
import stat
import time

from harness import MIB, make_data
from system_calls import (
    BLOCK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    NOBODY,
    allocate_range,
    find_torn_block,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_child,
    switch_user,
)


@in_each_kernel_mode
def test_vectored_writes_of_tiny_segments_tear_no_block(mounts):
    first, second = mounts
    segment_size = 4
    (first / "file").write_bytes(bytes(BLOCK_SIZE))

    def overwrite():
        with open_descriptor(first / "file", os.O_WRONLY) as writer:
            deadline = time.monotonic() + 1.5
            for value in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(1)):
                os.pwritev(writer, [value.to_bytes(segment_size)] * (BLOCK_SIZE // segment_size), 0)

    with concurrent.futures.ThreadPoolExecutor() as pool, open_descriptor(second / "file", os.O_RDONLY) as reader:
        writing = pool.submit(overwrite)
        while not writing.done():
            block = os.pread(reader, BLOCK_SIZE, 0)
            assert block == block[:segment_size] * (BLOCK_SIZE // segment_size)
        writing.result()


def test_split_appends_from_several_threads_stay_whole(mounts):
    segment_size, segment_count = 7, 700

    def append_records(mount, value):
        with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(50):
                os.writev(descriptor, [bytes([value]) * segment_size] * segment_count)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(append_records, [mounts[0]] * 4, range(4)))
    data, size = (mounts[1] / "file").read_bytes(), segment_size * segment_count
    records = [data[start : start + size] for start in range(0, len(data), size)]
    assert sorted(records) == [bytes([value]) * size for value in range(4) for _ in range(50)]


@in_each_kernel_mode
def test_writers_that_wait_for_memory_do_not_tear_the_block_of_another_call(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "10MiB")
    with open(cluster.config, "a") as config:
        config.write('memory_limit = "64MiB"\n')
    first, second = cluster.mount(), cluster.mount()
    offset, size = 100, MIB + BLOCK_SIZE
    (first / "file").write_bytes(bytes(offset + size))
    filler = bytes(MIB - BLOCK_SIZE)

    def fill_queue(descriptor):
        while time.monotonic() < deadline:
            os.write(descriptor, filler)

    def overwrite():
        for value in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(range(1, 256))):
            os.pwrite(writer, bytes([value]) * size, offset)

    with contextlib.ExitStack() as stack:
        paths = [first / f"filler-{index}" for index in range(96)]
        fillers = [stack.enter_context(open_descriptor(path, os.O_CREAT | os.O_WRONLY)) for path in paths]
        writer = stack.enter_context(open_descriptor(first / "file", os.O_WRONLY))
        reader = stack.enter_context(open_descriptor(second / "file", os.O_RDONLY))
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(fillers) + 1))
        deadline = time.monotonic() + 3
        tasks = [pool.submit(fill_queue, descriptor) for descriptor in fillers]
        writing = pool.submit(overwrite)
        while not writing.done():
            assert find_torn_block(os.pread(reader, 4 * BLOCK_SIZE, MIB - 3 * BLOCK_SIZE)) is None
        for task in (writing, *tasks):
            task.result()


@requires_root
def test_open_descriptor_clears_set_id_bits_that_either_mount_has_set(mounts):
    first, second = mounts
    changes = [
        lambda descriptor: os.write(descriptor, b"x"),
        lambda descriptor: os.ftruncate(descriptor, 1),
        lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
        lambda descriptor: allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, 0, 200),
    ]
    with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as descriptor:

        def change_as_nobody(change):
            switch_user(NOBODY, NOBODY)
            change(descriptor)

        for change in changes:
            for mount in (second, second, first):
                (mount / "file").chmod(0o6777)
                run_in_child(change_as_nobody, change)
                assert stat.S_IMODE((second / "file").stat().st_mode) == 0o777
        (second / "file").chmod(0o6777)
        os.write(descriptor, b"x")
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, 0, 200)
        assert stat.S_IMODE((second / "file").stat().st_mode) == 0o6777


def test_fstat_during_an_extending_truncation_sees_the_writes_of_another_mount(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_WRONLY) as writer,
        concurrent.futures.ThreadPoolExecutor(1) as pool,
    ):
        for size in range(1000, 200_000, 1000):
            os.pwrite(writer, b"x", size - 1)
            truncation = pool.submit(os.ftruncate, descriptor, size + 1)
            time.sleep(size % 7000 * 2e-8)
            assert os.fstat(descriptor).st_size in (size, size + 1)
            truncation.result()


def test_fstat_changes_no_byte_of_a_mapping_and_exposes_no_padding(mounts, tmp_path):
    first, second = mounts
    (first / "file").write_bytes(b"a" * 100)
    with open_descriptor(first / "file", os.O_RDWR) as descriptor, mmap.mmap(descriptor, 100) as mapping:
        mapping[99] = ord("b")
        assert os.fstat(descriptor).st_size == 100
        mapping.flush()
        assert mapping[98:] == b"ab"
        with open(second / "file", "ab") as writer:
            writer.write(b"c" * 100)
        assert os.fstat(descriptor).st_size == 200
        with open(tmp_path / "copy", "wb") as copy:
            assert os.sendfile(copy.fileno(), descriptor, 0, 200) == 200
    assert (tmp_path / "copy").read_bytes() == b"a" * 99 + b"b" + b"c" * 100


@in_each_kernel_mode
def test_reads_follow_another_mount_after_direct_io_is_cleared(mounts):
    first, second = mounts
    (first / "file").touch()
    with open_descriptor(second / "file", os.O_RDONLY | os.O_DIRECT) as reader:
        fcntl.fcntl(reader, fcntl.F_SETFL, 0)
        for seed in range(3):
            data = make_data(3 * BLOCK_SIZE, seed)
            (first / "file").write_bytes(data)
            os.utime(first / "file", ns=(0, 0))
            assert os.pread(reader, MIB, 0) == data


def test_a_moved_tree_is_found_while_other_threads_rename(mounts):
    """The kernel cannot move its entry of a directory while any rename between directories runs on the mount."""
    first, second = mounts
    for path in ("0/tree-0/a/b/c", "1/tree-1/a/b/c", "2/tree-2/a/b/c", "source", "target"):
        (first / path).mkdir(parents=True)
    deadline = time.monotonic() + 3

    def rename_file(name):
        paths = [first / "source" / name, first / "target" / name]
        paths[0].touch()
        while time.monotonic() < deadline:
            paths[0].rename(paths[1])
            paths.reverse()

    def follow_tree(index):
        while time.monotonic() < deadline:
            source = f"{index % 3}/tree-{index % 100}"
            index += 100
            target = f"{index % 3}/tree-{index % 100}"
            (second / source).rename(second / target)
            (first / target / "a/b/c").stat()

    with concurrent.futures.ThreadPoolExecutor(5) as pool:
        results = [pool.submit(rename_file, name) for name in "xy"] + [pool.submit(follow_tree, i) for i in range(3)]
    for result in results:
        result.result()
