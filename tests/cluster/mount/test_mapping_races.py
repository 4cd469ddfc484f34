"""Mapped pages beside threads that run late, and beside deep queues of requests."""

import contextlib
import ctypes
import fcntl
import mmap
import multiprocessing
import os
import platform
import resource
import signal
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, make_data, run_command, wait_until
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_child,
    transfer_asynchronously,
)
from test_mappings import map_file, repeat_for, run_concurrently
from worker import PINNED_PROCESSOR

requires_x86_64 = pytest.mark.skipif(platform.machine() != "x86_64", reason="uses the system call numbers of x86-64")


@contextlib.contextmanager
def repeat_in_child(function, niceness=0):
    """Calls `function` in a loop, on the one processor that all such loops share."""

    def repeat():
        os.sched_setaffinity(0, {PINNED_PROCESSOR})
        os.nice(niceness)
        while True:
            function()

    process = multiprocessing.get_context("fork").Process(target=repeat)
    process.start()
    try:
        yield
        assert process.is_alive()
    finally:
        process.kill()
        process.join()


def test_a_stat_beside_stores_and_time_changes_on_another_mount_fences_no_mount(mounts):
    first, second = mounts
    with open(first / "file", "wb") as file:
        file.truncate(256 * BLOCK_SIZE)

    def write_and_stat():
        with open_descriptor(first / "file", os.O_WRONLY) as descriptor:
            for _ in repeat_for(3):
                os.pwrite(descriptor, b"a", 128 * BLOCK_SIZE)
                start_time = time.monotonic()
                (first / "file").stat()
                assert time.monotonic() - start_time < 20  # The timeout of a recall.

    def write_and_store():
        with map_file(second / "file") as (descriptor, mapping):
            for count in repeat_for(3):
                os.pwrite(descriptor, b"b", 2 * BLOCK_SIZE)
                os.utime(descriptor)
                mapping[BLOCK_SIZE] = count % 256
                time.sleep(0.0005)
            assert (first / "file").read_bytes()[BLOCK_SIZE] == mapping[BLOCK_SIZE] == count % 256
            os.fsync(descriptor)

    run_concurrently(write_and_stat, write_and_store)


def test_an_attribute_change_that_returns_late_discards_no_store(mounts):
    first, second = mounts
    page_count = 60
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_WRONLY) as extender,
        open_descriptor("/proc/self/exe", os.O_RDONLY) as source,
    ):
        os.ftruncate(descriptor, page_count * BLOCK_SIZE)
        mapping = mmap.mmap(descriptor, 0)
        os.ftruncate(descriptor, 0)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        with repeat_in_child(lambda: None), repeat_in_child(lambda: os.utime(descriptor), niceness=10):
            for offset in range(0, page_count * BLOCK_SIZE, BLOCK_SIZE):
                os.ftruncate(extender, offset + BLOCK_SIZE)
                # The store is a read from a local file, so that a stale size gives EFAULT instead of SIGBUS.
                assert LIBC.pread(source, ctypes.c_void_p(address + offset), ctypes.c_size_t(4), ctypes.c_long(0)) == 4
                time.sleep(0.03)
        mapping.flush()
        mapping.close()
        assert (second / "file").read_bytes() == os.pread(source, 4, 0).ljust(BLOCK_SIZE, b"\0") * page_count


@requires_root
def test_a_read_into_a_mapping_survives_other_mappings_of_its_file(cluster):
    mount = cluster.mount()
    data = make_data(32 * MIB, seed=1)
    (mount / "source").write_bytes(data)
    for index in range(4):
        with open_descriptor(mount / f"target-{index}", os.O_RDWR | os.O_CREAT) as descriptor:
            os.ftruncate(descriptor, len(data))
            with (
                repeat_in_child(lambda target=descriptor: (mmap.mmap(target, BLOCK_SIZE).close(), time.sleep(0.005))),
                mmap.mmap(descriptor, 0) as mapping,
                open(mount / "source", "rb", buffering=0) as source,
            ):
                assert source.readinto(mapping) == len(data)
                mapping.flush()
        assert hash((mount / f"target-{index}").read_bytes()) == hash(data)


@requires_x86_64
def test_a_write_above_the_memory_limit_to_pages_that_were_mapped_returns(cluster):
    cluster.config.write_text(f'{cluster.config.read_text()}memory_limit = "64MiB"\n')
    size = 256 * MIB
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_RDWR | os.O_DIRECT) as descriptor:
        os.ftruncate(descriptor, size)
        with mmap.mmap(descriptor, size) as mapping:
            assert not any(mapping[::MIB])
        assert transfer_asynchronously(descriptor, True, mmap.mmap(-1, size), 0) == size
    assert "made no progress" not in (cluster.directory / "logs/mount-0.log").read_text()


@requires_root
@requires_x86_64
def test_a_deep_queue_of_writes_blocks_no_write_back(cluster, mounts):
    first, second = mounts
    size = 4 * MIB
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor,
        open_descriptor(first / "file", os.O_WRONLY | os.O_DIRECT) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
    ):
        os.ftruncate(descriptor, 2 * size)
        page = mmap.mmap(-1, BLOCK_SIZE)
        with (
            repeat_in_child(lambda: transfer_asynchronously(writer, True, page, size, request_count=512)),
            mmap.mmap(descriptor, size) as mapping,
        ):
            for value in range(1, 4):
                mapping[:] = bytes([value]) * size
                with mmap.mmap(reader, size, prot=mmap.PROT_READ) as copy:
                    assert copy[:] == bytes([value]) * size
                os.fsync(descriptor)
    assert "fenced" not in cluster.run_client_command("events").stdout


def test_a_truncation_during_a_recall_is_visible_when_it_returns(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(descriptor, BLOCK_SIZE) as mapping,
        repeat_in_child(lambda: mapping.__setitem__(0, 1)),
        repeat_in_child(lambda: os.pread(reader, 1, 0)),
    ):
        for count in repeat_for(20):
            size = (2 + count % 2) * BLOCK_SIZE
            os.ftruncate(descriptor, size)
            assert os.fstat(reader).st_size == size


def test_a_truncation_beside_a_write_and_a_recall_is_visible_when_it_returns(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(descriptor, BLOCK_SIZE) as mapping,
        repeat_in_child(lambda: mapping.__setitem__(0, 1)),
        repeat_in_child(lambda: os.pwrite(descriptor, b"x", 1)),
        repeat_in_child(lambda: os.pread(reader, 1, 0)),
    ):
        for count in repeat_for(20):
            size = (2 + count % 2) * BLOCK_SIZE
            with contextlib.suppress(InterruptedError):
                os.ftruncate(descriptor, size)
                assert os.fstat(reader).st_size == size


def test_a_truncation_during_a_recall_survives_a_change_of_mode(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDONLY) as other,
        mmap.mmap(descriptor, BLOCK_SIZE) as mapping,
        repeat_in_child(lambda: [(os.fchmod(other, mode), os.pread(other, 1, 0)) for mode in (0o664, 0o644)]),
    ):
        for count in range(100):
            os.ftruncate(descriptor, 2 * BLOCK_SIZE)
            mapping[0] = count
            os.truncate(first / "file", BLOCK_SIZE)
            os.fsync(descriptor)
            assert os.fstat(other).st_size == BLOCK_SIZE


def test_an_earlier_store_does_not_replace_a_time_that_was_set(cluster):
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, BLOCK_SIZE)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0] = 1
            os.utime(descriptor, (1000, 1000))
        os.fsync(descriptor)
        assert (os.fstat(descriptor).st_mtime, os.pread(descriptor, 1, 0)) == (1000, b"\1")


@requires_root
def test_a_direct_read_into_a_mapping_loses_nothing(cluster):
    mount = cluster.mount()
    data = make_data(64 * MIB, seed=1)
    (mount / "source").write_bytes(data)
    with (
        open_descriptor(mount / "target", os.O_RDWR | os.O_CREAT) as target,
        open_descriptor(mount / "source", os.O_RDONLY | os.O_DIRECT) as source,
    ):
        os.ftruncate(target, len(data))
        with (
            repeat_in_child(lambda: (mmap.mmap(target, BLOCK_SIZE).close(), time.sleep(0.005))),
            mmap.mmap(target, 0) as mapping,
        ):
            assert os.preadv(source, [mapping], 0) == len(data)
            mapping.flush()
    assert hash((mount / "target").read_bytes()) == hash(data)


@requires_root
@pytest.mark.parametrize("is_truncated", [False, True])
def test_a_stat_that_returns_late_zeroes_no_append(mounts, is_truncated):
    first, second = mounts
    header = b"h" * 16
    (first / "file").write_bytes(header)
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDWR | os.O_APPEND) as appender,
        mmap.mmap(descriptor, len(header)) as mapping,
        repeat_in_child(lambda: None),
        repeat_in_child(lambda: os.stat(first / "file"), niceness=10),
        repeat_in_child(lambda: os.stat(first / "file"), niceness=10),
        repeat_in_child(lambda: os.stat(first / "file"), niceness=5),
        repeat_in_child(lambda: (mapping.__setitem__(0, header[0]), time.sleep(0.001))),
    ):
        for count in range(1, 400):
            if is_truncated and count % 4 == 0:
                os.ftruncate(appender, len(header))
            os.write(appender, b"xxxx")
            time.sleep(0.003)
            if is_truncated or count % 20 == 19:
                assert b"\0" not in os.pread(appender, BLOCK_SIZE, 0)


def test_a_store_of_zeros_after_a_truncation_is_written(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"h" * BLOCK_SIZE)
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        mmap.mmap(descriptor, 0) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):

        def append_record():
            with open(pipe_writer, "wb"):
                wait_until(lambda: "pipe" in Path(f"/proc/self/task/{thread_id}/wchan").read_text())
                os.pwrite(descriptor, b"record", 100)
                assert mapping[100:106] == b"record"

        thread_id, (pipe_reader, pipe_writer) = threading.get_native_id(), os.pipe()
        os.ftruncate(descriptor, 100)
        append = pool.submit(append_record)
        with open(pipe_reader, "rb") as pipe:
            pipe.read()
        append.result()
        mapping[100:106] = bytes(6)
        mapping.flush()
    assert (second / "file").read_bytes() == b"h" * 100 + bytes(6)


@requires_root
def test_an_allocation_drops_no_mapped_page(cluster):
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, BLOCK_SIZE)
        with mmap.mmap(descriptor, 0) as mapping:

            def count_major_faults(offset):
                mapping[0] = 1
                os.posix_fallocate(descriptor, offset, BLOCK_SIZE)
                initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
                mapping[0] = 2
                return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt - initial_count

            # A late renewal of the session drops pages too.
            assert any(count_major_faults(index * BLOCK_SIZE) == 0 for index in range(1, 6))


@requires_root
def test_remote_truncations_of_appended_and_mapped_files_do_not_deadlock(mounts):
    first, second = mounts
    header_size = 1000

    def append_record(path):
        with open(path, "ab", buffering=0) as file:
            for _ in repeat_for(20):
                file.write(b"x" * 100)
                time.sleep(0.002)

    def store_header(path):
        with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), header_size) as mapping:
            mapping[0] = 1

    def load_header(path):
        with (
            open(path, "rb", buffering=0) as file,
            mmap.mmap(file.fileno(), header_size, prot=mmap.PROT_READ) as mapping,
        ):
            assert mapping[1] == 0

    def truncate_file(path):
        os.truncate(second / path.name, header_size)
        time.sleep(0.005)

    def repeat(function, path):
        for _ in repeat_for(20):
            function(path)
            time.sleep(0.002)

    processes = []
    for path in (first / name for name in "abcdef"):
        path.write_bytes(bytes(header_size))
        access_header = store_header if path.name < "c" else load_header
        for function in (append_record, access_header, access_header, truncate_file):
            processes.append(multiprocessing.get_context("fork").Process(target=repeat, args=(function, path)))
            processes[-1].start()
    deadline = time.monotonic() + 120
    for process in processes:
        process.join(max(deadline - time.monotonic(), 0))
    exit_codes = {process.exitcode for process in processes}
    if None in exit_codes:
        run_command("umount", "--no-canonicalize", "--force", first, check=False)
    assert exit_codes == {0}


@requires_root
@pytest.mark.parametrize("is_privileged", [True, False], ids=["root", "unprivileged"])
def test_a_read_from_a_local_disk_into_a_mapping_survives_utimes(cluster, tmp_path, is_privileged):
    if not is_privileged:
        cluster.drop_mount_capabilities("dac_read_search")
    data, path = make_data(128 * MIB, seed=1), cluster.mount() / "target"
    (tmp_path / "source").write_bytes(data)
    with (
        open_descriptor(path, os.O_RDWR | os.O_CREAT) as target,
        open_descriptor(tmp_path / "source", os.O_RDONLY | os.O_DIRECT) as source,
    ):
        os.ftruncate(target, len(data))
        with repeat_in_child(lambda: (os.utime(target), time.sleep(0.002))), mmap.mmap(target, 0) as mapping:
            assert os.preadv(source, [mapping], 0) == len(data)
            mapping.flush()
    assert hash(path.read_bytes()) == hash(data)


@requires_root
def test_seek_end_follows_a_truncation_beside_local_writers(mounts):
    first, second = mounts

    def write_and_sleep():
        os.pwrite(descriptor, b"x", 0)
        time.sleep(0.0002)

    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        repeat_in_child(write_and_sleep),
        repeat_in_child(write_and_sleep),
    ):
        for size in [100_000, 10] * 150:
            if size > 10:
                os.pwrite(other, b"y", 5000)  # It moves the write lease between the mounts.
            os.ftruncate(other, size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size


@contextlib.contextmanager
def run_asynchronous_readers(path):
    """Two processes keep 32 reads of the file in flight each. Unlike a batch, they never pause."""
    io_setup, io_getevents, io_submit, depth = 206, 208, 209, 32
    with open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor:
        buffer, events = ctypes.create_string_buffer(BLOCK_SIZE), ctypes.create_string_buffer(32 * depth)
        request = ctypes.create_string_buffer(
            struct.pack("20xIQQ24x", descriptor, ctypes.addressof(buffer), BLOCK_SIZE)
        )
        pointers = (ctypes.c_void_p * depth)(*[ctypes.addressof(request)] * depth)

        def read_forever():
            context, count = ctypes.c_ulong(), depth
            assert LIBC.syscall(io_setup, depth, ctypes.byref(context)) == 0
            while True:
                assert LIBC.syscall(io_submit, context, ctypes.c_long(count), pointers) == count
                count = LIBC.syscall(io_getevents, context, ctypes.c_long(1), ctypes.c_long(depth), events, None)

        with repeat_in_child(read_forever), repeat_in_child(read_forever):
            yield


@requires_root
@requires_x86_64
@in_each_kernel_mode
def test_a_truncation_is_visible_beside_asynchronous_readers(mounts):
    first, second = mounts
    (second / "file").write_bytes(bytes(5000))
    with (
        open_descriptor(second / "file", os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_RDONLY) as descriptor,
        open_descriptor("/dev/null", os.O_WRONLY) as sink,
        run_asynchronous_readers(first / "file"),
    ):
        for size in [100_000, 5000] * 15:
            os.ftruncate(other, size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size
        for size in [100_000, 5000] * 15:
            os.ftruncate(other, size)
            assert os.sendfile(sink, descriptor, 0, MIB) == size


@requires_root
@requires_x86_64
def test_a_chmod_is_visible_beside_asynchronous_readers(mounts):
    first, second = mounts
    (second / "file").write_bytes(bytes(5000))
    with run_asynchronous_readers(first / "file"):
        for mode in [0o755, 0o644] * 30:
            (second / "file").chmod(mode)
            assert os.access(first / "file", os.X_OK) == (mode == 0o755)


@requires_root
@requires_x86_64
def test_seek_end_follows_a_truncation_beside_asynchronous_readers_on_an_unprivileged_mount(cluster):
    second = cluster.mount()
    cluster.drop_mount_capabilities("dac_read_search")
    first = cluster.mount()
    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_RDONLY) as descriptor,
        run_asynchronous_readers(first / "file"),
    ):
        for count in repeat_for(10):
            size = (100_000, 5000)[count % 2]
            os.ftruncate(other, size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size


def get_lease_after_write_backs(path):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open_descriptor(path, os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, BLOCK_SIZE)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0] = 1
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            os.utime(descriptor, (1000, 1000))
            assert LIBC.syncfs(descriptor) == 0
            return fcntl.fcntl(descriptor, fcntl.F_GETLEASE)


@requires_root
def test_utimes_keeps_the_write_lease_of_a_mapped_file(cluster):
    path = cluster.mount() / "file"
    assert run_in_child(lambda: get_lease_after_write_backs(path)) == fcntl.F_WRLCK
    assert (path.stat().st_mtime, path.read_bytes()[0]) == (1000, 1)


@requires_root
@pytest.mark.parametrize("access", ["fault", "remote_fault", "sendfile"])
@in_each_kernel_mode
def test_the_cached_pages_of_a_file_do_not_wait_for_the_end_of_an_earlier_sendfile(mounts, access):
    def measure_access(name):
        (mounts[0] / name).write_bytes(bytes(BLOCK_SIZE))
        with (
            open_descriptor(mounts[0] / name, os.O_WRONLY) as writer,
            open_descriptor(mounts[access == "remote_fault"] / name, os.O_RDONLY) as reader,
            open_descriptor("/proc/self/exe", os.O_RDONLY) as source,
            open_descriptor("/dev/null", os.O_WRONLY) as sink,
            mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
        ):
            os.sendfile(writer, source, 0, 1000)
            start_time = time.monotonic()
            assert os.sendfile(sink, reader, 0, 1) == 1 if access == "sendfile" else mapping[:4] == b"\x7fELF"
            return time.monotonic() - start_time

    # A mount that waits for the thread takes 2 s each time. Load can delay only some of the attempts.
    assert any(measure_access(f"file{index}") < 1.9 for index in range(5))


@requires_root
@pytest.mark.parametrize("call", ["syncfs", "truncate"])
def test_a_mount_does_not_scan_the_descriptors_of_an_opener_for_each_file(cluster, call):
    file_count, descriptor_count, other = 50, 3000, cluster.mount()
    cluster.drop_mount_capabilities("dac_read_search")
    mount = cluster.mount() if call == "truncate" else other

    def count_read_calls():
        return int(Path(f"/proc/{cluster.mount_processes[mount].pid}/io").read_text().split("syscr:")[1].split()[0])

    def count_read_calls_of_call():
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count + 1000,) * 2)
        for _ in range(descriptor_count):
            os.open("/dev/null", os.O_RDONLY)
        mappings = []
        for index in range(file_count):
            descriptor = os.open(mount / str(index), os.O_CREAT | os.O_RDWR)
            os.ftruncate(descriptor, 2 * BLOCK_SIZE)
            mappings.append(mmap.mmap(descriptor, BLOCK_SIZE))
            mappings[-1][0] = 1
        initial_count = count_read_calls()
        if call == "syncfs":
            assert LIBC.syncfs(descriptor) == 0
        else:
            for index in range(file_count):
                os.truncate(other / str(index), BLOCK_SIZE)
        return count_read_calls() - initial_count

    assert run_in_child(count_read_calls_of_call) < file_count * descriptor_count


@requires_root
@requires_x86_64
@pytest.mark.parametrize("call", ["fstat", "stat", "link", "remote_stat"])
def test_an_asynchronous_read_into_a_mapping_survives_reads_of_its_attributes(mounts, call):
    first, second = mounts
    data = make_data(32 * MIB, seed=1)
    (first / "source").write_bytes(data)
    read_attributes = {
        "fstat": lambda: os.fstat(target),
        "stat": (first / "target").stat,
        "link": lambda: os.link(first / "target", first / f"link-{time.monotonic_ns()}"),
        "remote_stat": (second / "target").stat,
    }[call]
    with (
        open_descriptor(first / "target", os.O_RDWR | os.O_CREAT) as target,
        open_descriptor(first / "source", os.O_RDONLY | os.O_DIRECT) as source,
    ):
        os.ftruncate(target, 2 * len(data))
        # Each write, to a page outside the mapping, changes the modification time.
        with (
            mmap.mmap(target, len(data)) as mapping,
            repeat_in_child(lambda: (os.pwrite(target, b"x", 2 * len(data) - 1), read_attributes(), time.sleep(0.002))),
        ):
            assert transfer_asynchronously(source, False, mapping, 0) == len(data)
            mapping.flush()
    assert hash((second / "target").read_bytes()[: len(data)]) == hash(data)


@requires_root
@requires_x86_64
def test_an_asynchronous_read_into_a_mapping_survives_a_reply_from_before_the_writable_open(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "2MiB", servers=6)
    first, second = cluster.mount(), cluster.mount()
    data = make_data(4 * MIB, seed=1)
    (second / "source").write_bytes(data)

    def link_and_sleep(name):
        os.chdir(first)
        os.link(name, f"link-{name}")
        signal.pause()

    for name in "ab":
        (second / name).touch()
        os.truncate(second / name, len(data))
        with (
            repeat_in_child(lambda: None),
            repeat_in_child(lambda: None),
            repeat_in_child(lambda: None),
            repeat_in_child(lambda name=name: link_and_sleep(name), niceness=19),
            open_descriptor(first / "source", os.O_RDONLY | os.O_DIRECT) as source,
        ):
            # The child then waits for the processor, with a reply whose modification time becomes outdated.
            deadline = time.monotonic() + 60
            while (second / name).stat().st_nlink == 1:
                assert time.monotonic() < deadline
            os.utime(second / name)
            with open_descriptor(first / name, os.O_RDWR) as target, mmap.mmap(target, 0) as mapping:
                assert transfer_asynchronously(source, False, mapping, 0) == len(data)
                assert hash(mapping[:]) == hash(data)


def test_stat_shows_the_current_modification_time_of_a_file_with_writable_pages(cluster):
    path = cluster.mount() / "file"
    path.write_bytes(bytes(BLOCK_SIZE))
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        os.utime(path, (1000, 1000))
        mapping[0] = 1
        mapping.flush()
        assert path.stat().st_mtime == os.fstat(descriptor).st_mtime > 1000
