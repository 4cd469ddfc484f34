"""The kernel changes sizes and pages after a reply, when its thread next runs. Announcements can be late too."""

import contextlib
import errno
import mmap
import multiprocessing
import os
import random
import signal
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait

import pytest
from harness import MIB, Cluster, wait_until
from known_issue import expect_known_failure, mark_known_issue
from system_calls import (
    BLOCK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    allocate_range,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_children,
)
from test_cached_sizes import get_cached_size, read_with_sendfile
from test_mapping_races import repeat_in_child
from test_mappings import map_file, repeat_for
from test_mount_restart import crash_and_restart, list_process_ids
from worker import PINNED_PROCESSOR

pytestmark = requires_root

PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
FALLOC_FL_ZERO_RANGE = 0x10
STORE_OFFSET = 3000


@contextlib.contextmanager
def create_late_executor():
    """Returns an executor whose thread has the lowest priority, and shares its processor with a busy process."""

    def lower_priority():
        os.sched_setaffinity(0, {PINNED_PROCESSOR})
        os.nice(19)

    context = multiprocessing.get_context("fork")
    with repeat_in_child(lambda: None), ProcessPoolExecutor(1, context, lower_priority) as executor:
        yield executor


def wait_for_byte(descriptor, offset, value, call):
    while os.pread(descriptor, 1, offset) != value and not call.done():
        time.sleep(0.001)


def test_an_extension_is_visible_beside_attribute_changes_that_return_late(cluster, mounts):
    first, second = mounts

    def pause_extending_mount():
        """The listing can then show the first mount a size whose announcement has not been sent."""
        with cluster.pause_mount(second):
            time.sleep(0.005)
        time.sleep(0.001)

    def extend_file(name):
        with (
            open_descriptor(first / name, os.O_CREAT | os.O_RDWR) as descriptor,
            open_descriptor(second / name, os.O_WRONLY) as extender,
            repeat_in_child(lambda: os.utime(descriptor), niceness=19),
        ):
            for count in repeat_for(10):
                os.ftruncate(extender, count * BLOCK_SIZE)
                assert get_cached_size(descriptor) == count * BLOCK_SIZE
                time.sleep(random.uniform(0, 0.06))

    def disturb_mounts(function):
        for _ in repeat_for(10):
            function()

    calls = [(extend_file, str(index)) for index in range(16)]
    calls += [(disturb_mounts, pause_extending_mount), (disturb_mounts, lambda: (os.listdir(first), time.sleep(0.002)))]
    with repeat_in_child(lambda: None):
        run_in_children(lambda function, argument: function(argument), calls)


@pytest.mark.parametrize("call", ["fstat", "seek_end"])
def test_a_late_announcement_shows_no_lost_append(cluster, monkeypatch, call):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    first, second, third = cluster.mount(), cluster.mount(), cluster.mount()
    get_size = {"fstat": lambda file: os.fstat(file).st_size, "seek_end": lambda file: os.lseek(file, 0, os.SEEK_END)}
    for name in "abcd":
        (third / name).write_bytes(b"o")
        writer = os.open(first / name, os.O_WRONLY | os.O_APPEND)
        with open_descriptor(second / name, os.O_RDONLY) as reader, ThreadPoolExecutor() as pool:
            os.write(writer, b"synced")
            os.fsync(writer)
            with cluster.pause_mount(second):
                pool.submit(os.write, writer, b"x" * 1000)
                time.sleep(0.1)
                crash_and_restart(first)
                min_size = (third / name).stat().st_size
                size = pool.submit(get_size[call], reader)
                time.sleep(0.05)
            assert min_size <= size.result() <= (third / name).stat().st_size
        with contextlib.suppress(OSError):
            os.close(writer)


@pytest.mark.parametrize("mode", [PUNCH_MODE, FALLOC_FL_ZERO_RANGE], ids=["punch", "zero"])
@pytest.mark.parametrize(("offset", "length"), [(100, 1000), (0, BLOCK_SIZE)], ids=["partial_page", "whole_page"])
def test_a_punch_that_returns_late_erases_no_later_write_or_store(mounts, mode, offset, length):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        map_file(first / "file") as (descriptor, mapping),
        open_descriptor(second / "file", os.O_RDWR) as other,
        create_late_executor() as executor,
    ):
        for _ in repeat_for(8):
            os.pwrite(other, b"o" * BLOCK_SIZE, 0)
            punch = executor.submit(allocate_range, descriptor, mode, offset, length)
            wait_for_byte(other, offset, b"\0", punch)
            os.pwrite(other, b"n" * STORE_OFFSET, 0)
            mapping[STORE_OFFSET] = ord("s")
            punch.result()
            mapping.flush()
            assert os.pread(other, STORE_OFFSET + 1, 0) == b"n" * STORE_OFFSET + b"s"


@in_each_kernel_mode
def test_a_punch_that_returns_late_hides_no_later_write(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(first / "file", os.O_WRONLY) as descriptor,
        open_descriptor(first / "file", os.O_RDONLY) as reader,
        mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
        open_descriptor(second / "file", os.O_RDWR) as other,
        create_late_executor() as executor,
    ):
        for _ in repeat_for(8):
            os.pwrite(other, b"o" * BLOCK_SIZE, 0)
            punch = executor.submit(allocate_range, descriptor, PUNCH_MODE, 100, 1000)
            wait_for_byte(other, 100, b"\0", punch)
            os.pwrite(other, b"n" * BLOCK_SIZE, 0)
            assert mapping[:BLOCK_SIZE] == b"n" * BLOCK_SIZE
            punch.result()
            assert mapping[:BLOCK_SIZE] == b"n" * BLOCK_SIZE


def copy_whole_file(source_path, target_path):
    with open_descriptor(source_path, os.O_RDONLY) as source, open_descriptor(target_path, os.O_WRONLY) as target:
        while os.copy_file_range(source, target, 1024 * MIB) > 0:
            pass


@pytest.mark.parametrize("is_mapped_first", [True, False], ids=["mapped_before", "mapped_during"])
def test_a_copy_discards_no_store_to_a_page_that_it_has_passed(mounts, is_mapped_first):
    first, second = mounts
    for name in ("source", "target"):
        (first / name).write_bytes(b"c" * 16 * MIB)
    with open_descriptor(second / "target", os.O_RDWR) as other, create_late_executor() as executor:
        executor.submit(int).result()  # Its process must inherit no mapping.
        for _ in repeat_for(4):
            os.pwrite(other, b"o" * BLOCK_SIZE, 0)
            with contextlib.ExitStack() as stack:
                mapped_file = stack.enter_context(map_file(first / "target")) if is_mapped_first else None
                copy = executor.submit(copy_whole_file, first / "source", first / "target")
                wait_for_byte(other, 0, b"c", copy)
                os.pwrite(other, b"n" * BLOCK_SIZE, 0)
                _, mapping = mapped_file or stack.enter_context(map_file(first / "target"))
                mapping[STORE_OFFSET] = ord("s")
                copy.result()
                mapping.flush()
            assert os.pread(other, 2, STORE_OFFSET) == b"sn"


@in_each_kernel_mode
def test_a_truncation_that_waits_for_a_watcher_leaves_no_removed_page(cluster, mounts):
    first, second = mounts
    watcher = cluster.mount()
    (second / "file").touch()
    with (
        open_descriptor(watcher / "file", os.O_RDONLY),
        open_descriptor(first / "file", os.O_RDONLY) as reader,
        ThreadPoolExecutor() as pool,
    ):
        (second / "file").write_bytes(b"o" * 16 * BLOCK_SIZE)  # It leaves the watcher no lease.
        time.sleep(0.5)  # The writer's delayed release can cost the first pages their lease.
        assert os.fstat(reader).st_size == len(read_with_sendfile(reader))  # A new modification time drops them too.
        with cluster.pause_mount(watcher):
            truncation = pool.submit(os.truncate, first / "file", 100)
            wait_until(lambda: (second / "file").stat().st_size == 100)
            reads = [pool.submit(read_with_sendfile, reader), pool.submit(os.pread, reader, MIB, 0)]
            time.sleep(0.2)
        truncation.result()
        assert [read.result() for read in reads] == [b"o" * 100] * 2


def check_reads_beside_extending_overwrites(mounts):
    first, second = mounts
    (second / "file").write_bytes(b"\1" * 16)
    with open(first / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[0] == 1
        with (
            open_descriptor(first / "file", os.O_RDONLY) as reader,
            open_descriptor(second / "file", os.O_WRONLY) as writer,
            ThreadPoolExecutor() as pool,
        ):
            writes = pool.submit(lambda: [os.pwrite(writer, bytes([value]) * 16 * value, 0) for value in range(2, 256)])
            while not writes.done():
                data = os.pread(reader, BLOCK_SIZE, 0)
                assert data == data[:1] * 16 * data[0]
            writes.result()


def test_a_read_of_a_file_that_was_mapped_has_the_size_of_its_version(mounts):
    check_reads_beside_extending_overwrites(mounts)


def test_the_block_count_covers_each_append_of_another_mount(mounts):
    first, second = mounts
    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as writer,
        open_descriptor(first / "file", os.O_RDONLY) as reader,
        repeat_in_child(lambda: (os.write(writer, b"r" * 20_000), time.sleep(random.uniform(0, 0.002)))),
    ):
        for _ in repeat_for(4):
            status = os.fstat(reader)
            assert status.st_blocks * 512 >= status.st_size


def test_a_stat_that_returns_late_after_a_shrink_discards_no_store_and_zeroes_no_write(mounts):
    first, second = mounts
    min_size, size, store_offsets = 100, 3 * BLOCK_SIZE, (2000, 9000)

    def shrink_write_and_store(name):
        path = first / name
        path.write_bytes(bytes(size))
        with (
            map_file(path) as (_, mapping),
            open_descriptor(second / name, os.O_RDWR) as other,
            open_descriptor("/dev/zero", os.O_RDONLY) as zeros,
            open(os.memfd_create("copy"), "wb") as copy,
            repeat_in_child(path.stat, niceness=19),
            repeat_in_child(path.stat, niceness=10),
            repeat_in_child(path.stat, niceness=5),
            repeat_in_child(lambda: (load_first_byte(mapping, copy), time.sleep(0.0005))),
        ):
            for count in repeat_for(20):
                expected = bytearray([count % 255 + 1]) * size
                os.ftruncate(other, min_size)
                os.pwrite(other, expected[min_size:], min_size)
                for offset in store_offsets:
                    expected[offset] = 0
                    try:
                        os.preadv(zeros, [memoryview(mapping)[offset : offset + 1]], 0)
                    except OSError as error:
                        assert error.errno == errno.EFAULT
                        expected[offset] = expected[-1]
                time.sleep(random.uniform(0, 0.02))
                mapping.flush()
                assert os.pread(other, size, min_size) == expected[min_size:]

    def load_first_byte(mapping, copy):
        with contextlib.suppress(OSError):
            os.pwrite(copy.fileno(), memoryview(mapping)[:1], 0)

    with repeat_in_child(lambda: None):
        run_in_children(shrink_write_and_store, [[str(index)] for index in range(8)])


@mark_known_issue("a raise that has timed out overtakes a thread that may still zero the page", is_race=True)
def test_a_mapped_byte_below_each_size_stays_accessible_while_two_mounts_resize(mounts):
    min_size = 6000

    def resize_file(descriptor):
        for _ in repeat_for(10):
            end = random.randrange(min_size, 4 * min_size)
            if random.random() < 0.5:
                os.pwrite(descriptor, b"y" * 100, end)
            else:
                os.ftruncate(descriptor, end)
            os.ftruncate(descriptor, min_size)

    def change_mode(descriptor):
        for _ in repeat_for(10):
            os.fchmod(descriptor, 0o644)
            time.sleep(0.0005)

    def load_byte(descriptor):
        mapping = mmap.mmap(descriptor, min_size)
        mapping.madvise(mmap.MADV_RANDOM)  # The kernel then does not repeat a failed read.
        copy = os.memfd_create("copy")
        with expect_known_failure(errno.EFAULT):
            for _ in repeat_for(10):
                os.pwrite(copy, memoryview(mapping)[5000:5001], 0)
                time.sleep(0.0002)

    def call_with_descriptor(function, path):
        with open_descriptor(path, os.O_RDWR) as descriptor:
            function(descriptor)

    calls = []
    for name in "abc":
        path = mounts[0] / name
        path.write_bytes(b"x" * min_size)
        calls += [(resize_file, mount / name) for mount in mounts] + [(change_mode, path)] + [(load_byte, path)] * 3
    run_in_children(call_with_descriptor, calls)


def test_a_punch_that_returns_after_a_restart_erases_no_later_write(cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    first, second = cluster.mount(), cluster.mount()
    context = multiprocessing.get_context("fork")

    wait_until(lambda: list_process_ids(first))

    def occupy_processor(processors):
        os.sched_setaffinity(0, processors)
        with contextlib.suppress(PermissionError):  # The punch then seldom returns late enough.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        for _ in repeat_for(0.8):
            pass

    for name in "abcd":
        processors = {random.choice(list(os.sched_getaffinity(0)))}
        (second / name).write_bytes(b"o" * 2 * BLOCK_SIZE)
        with (
            ProcessPoolExecutor(1, context, os.sched_setaffinity, (0, processors)) as executor,
            open_descriptor(second / name, os.O_RDWR) as other,
        ):
            descriptor = executor.submit(os.open, first / name, os.O_WRONLY).result()
            busy_process = context.Process(target=occupy_processor, args=(processors,))
            os.pwrite(other, b"o", 0)  # The punch then waits for the recall of this lease.
            with cluster.pause_mount(second):
                punch = executor.submit(allocate_range, descriptor, PUNCH_MODE, 100, 1000)
                time.sleep(0.05)
                busy_process.start()
                time.sleep(0.05)
            time.sleep(0.15)
            # The killed process cannot exit before the punch has released the inode's lock.
            process_ids = list_process_ids(first)
            os.kill(process_ids[-1], signal.SIGKILL)
            wait_until(lambda earlier_ids=process_ids: list_process_ids(first) != earlier_ids)
            if os.pread(other, 1, 100) != b"\0":
                wait([punch])  # It could follow the write, or fail because of the restart.
            os.pwrite(other, b"n" * STORE_OFFSET, 0)
            with map_file(first / name) as (_, mapping):
                mapping[STORE_OFFSET] = ord("s")
                busy_process.join()
                wait([punch])
                mapping.flush()
            assert os.pread(other, STORE_OFFSET + 1, 0) == b"n" * STORE_OFFSET + b"s"
