"""Block atomicity of system calls that the kernel splits, with the calling thread stalled between two requests."""

import concurrent.futures
import contextlib
import ctypes
import errno
import functools
import itertools
import mmap
import multiprocessing
import os
import platform
import resource
import signal
import threading
import time
from pathlib import Path

import pytest
from harness import MIB, kill_processes, make_data, run_command, wait_until
from io_uring import Ring
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    find_torn_block,
    open_descriptor,
    requires_root,
    run_in_child,
    run_in_children,
    transfer_asynchronously,
)
from test_asynchronous_appends import pause_mount
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import repeat_for

MAP_FIXED = 0x10
OFFSET = 100
FILE_SIZE = 2 * MIB
# Longer than every timeout that applies to a thread which is not known to be in its call.
STALL_DURATION = 0.5
# The segment size, and the bytes at the start of the buffer that the first request can take without a page fault.
CALL_SHAPES = {
    "plain": (None, MIB + BLOCK_SIZE),
    "vectored": (MIB // 2, MIB + BLOCK_SIZE),
    "tiny": (20, 2 * BLOCK_SIZE),
}


class StallingBuffer:
    """A buffer of b"n" whose later pages map a file on a paused mount, so that a call stalls when it reaches them."""

    def __init__(self, cluster, shape):
        segment_size, resident_size = CALL_SHAPES[shape]
        self.size = resident_size + 3 * BLOCK_SIZE - OFFSET
        mount = cluster.mount()
        (mount / "pages").write_bytes(b"n" * self.size)
        with open_descriptor(mount / "pages", os.O_RDONLY) as descriptor:
            self.mapping = mmap.mmap(descriptor, self.size, mmap.MAP_PRIVATE)
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(self.mapping)))
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED
        LIBC.mmap(address, ctypes.c_size_t(resident_size), mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, None)
        self.mapping[:resident_size] = b"n" * resident_size
        self.view = memoryview(self.mapping)
        self.segments = segment_size and [self.view[i : i + segment_size] for i in range(0, self.size, segment_size)]
        self.daemon = cluster.mount_processes[mount]

    def write(self, descriptor):
        os.lseek(descriptor, OFFSET, os.SEEK_SET)
        return os.writev(descriptor, self.segments) if self.segments else os.write(descriptor, self.view)

    def read(self, descriptor):
        if self.segments:
            return os.preadv(descriptor, self.segments, OFFSET)
        target = (ctypes.c_char * self.size).from_buffer(self.mapping)
        return LIBC.pread(descriptor, target, ctypes.c_size_t(self.size), ctypes.c_long(OFFSET))

    @contextlib.contextmanager
    def stall(self, function, *arguments):
        """Yields the future of a call that is stalled until the block ends."""
        with concurrent.futures.ThreadPoolExecutor() as pool:
            self.daemon.send_signal(signal.SIGSTOP)
            try:
                call = pool.submit(function, *arguments)
                time.sleep(STALL_DURATION)
                assert not call.done()
                yield call
            finally:
                self.daemon.send_signal(signal.SIGCONT)


def read_blocks(path):
    """Returns the file, with the bytes before OFFSET replaced by the byte at OFFSET."""
    data = path.read_bytes()
    return data[OFFSET : OFFSET + 1] * OFFSET + data[OFFSET:]


@pytest.fixture
def paths(mounts):
    (mounts[0] / "file").write_bytes(b"o" * FILE_SIZE)
    return [mount / "file" for mount in mounts]


@pytest.mark.parametrize("shape", CALL_SHAPES)
def test_a_stalled_write_shows_no_torn_block(cluster, paths, shape):
    buffer = StallingBuffer(cluster, shape)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        with buffer.stall(buffer.write, descriptor) as call:
            for data in map(read_blocks, paths):
                assert data.startswith(b"n") and find_torn_block(data) is None
        assert call.result() == buffer.size
        assert read_blocks(paths[1]) == (b"n" * (OFFSET + buffer.size)).ljust(FILE_SIZE, b"o")


@pytest.mark.parametrize("shape", CALL_SHAPES)
def test_a_stalled_read_returns_no_torn_block(cluster, paths, shape):
    buffer = StallingBuffer(cluster, shape)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor, buffer.stall(buffer.read, descriptor) as call:
        paths[1].write_bytes(b"x" * FILE_SIZE)
    assert call.result() == buffer.size
    data = b"o" * OFFSET + buffer.mapping[:]
    assert data.endswith(b"x") and find_torn_block(data) is None


@pytest.mark.parametrize("flags", [os.O_SYNC, os.O_SYNC | os.O_APPEND], ids=["overwrite", "append"])
def test_a_crash_during_a_synchronous_write_leaves_whole_blocks(cluster, paths, flags):
    os.truncate(paths[0], OFFSET if flags & os.O_APPEND else FILE_SIZE)
    buffer = StallingBuffer(cluster, "plain")
    daemon = cluster.mount_processes[paths[0].parent]
    with (
        contextlib.suppress(OSError),
        open_descriptor(paths[0], os.O_WRONLY | flags) as descriptor,
        buffer.stall(buffer.write, descriptor),
    ):
        daemon.kill()
        daemon.wait()
    data = read_blocks(paths[1])
    assert data.startswith(b"n") and len(data) % BLOCK_SIZE == 0 and find_torn_block(data) is None


def test_a_stalled_append_stays_contiguous(cluster, paths):
    os.truncate(paths[0], OFFSET)
    buffer = StallingBuffer(cluster, "plain")
    with (
        open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as first,
        open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as second,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with buffer.stall(buffer.write, first):
            append = pool.submit(os.write, second, b"x")
            time.sleep(STALL_DURATION)
        assert append.result() == 1
    assert paths[1].read_bytes() == b"o" * OFFSET + b"n" * buffer.size + b"x"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses the system call numbers of x86-64")
def test_asynchronous_calls_tear_no_block(paths):
    offset, deadline = 512, time.monotonic() + 4
    size = FILE_SIZE - offset

    def overwrite():
        with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
            for value in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(b"abc")):
                assert transfer_asynchronously(descriptor, True, bytearray([value]) * size, offset) == size

    def read(path):
        with open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor:
            while time.monotonic() < deadline:
                data = bytearray(size)
                assert transfer_asynchronously(descriptor, False, data, offset) == size
                assert find_torn_block(data[BLOCK_SIZE - offset :]) is None

    with concurrent.futures.ThreadPoolExecutor() as pool:
        for result in [pool.submit(overwrite), *(pool.submit(read, path) for path in paths)]:
            result.result()


@requires_root
@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses the system call numbers of x86-64")
def test_asynchronous_appends_of_many_vectors_stay_contiguous(mounts):
    vector_size, vector_count, record_count = 1500, 1000, 30
    size = vector_size * vector_count
    (mounts[0] / "log").touch()

    def append_records(mount, letter):
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(record_count):
                vector = bytearray(letter * vector_size)
                assert transfer_asynchronously(descriptor, True, vector, 0, repeat_count=vector_count) == size

    run_in_children(append_records, zip(mounts, (b"a", b"b"), strict=True))
    data = (mounts[0] / "log").read_bytes()
    counts = [data.count(b"a", start, start + size) for start in range(0, len(data), size)]
    assert sorted(counts) == [0] * record_count + [size] * record_count


@requires_root
@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses the system call numbers of x86-64")
def test_a_stalled_asynchronous_append_to_an_empty_file_stays_contiguous(cluster, mounts):
    buffer = StallingBuffer(cluster, "tiny")
    (mounts[0] / "log").touch()
    with (
        open_descriptor(mounts[0] / "log", os.O_WRONLY | os.O_APPEND) as first,
        open_descriptor(mounts[1] / "log", os.O_WRONLY | os.O_APPEND) as second,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with buffer.stall(lambda: transfer_asynchronously(first, True, buffer.mapping, 0, segment_size=20)) as call:
            append = pool.submit(os.write, second, b"x")
            time.sleep(0.1)
        assert (call.result(), append.result()) == (buffer.size, 1)
    assert (mounts[1] / "log").read_bytes() in (b"n" * buffer.size + b"x", b"x" + b"n" * buffer.size)


def test_signals_end_no_call_between_its_parts(paths):
    def write_and_read_with_signals():
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            for value in range(50):
                data = bytes([value]) * FILE_SIZE
                assert os.pwrite(descriptor, data, OFFSET) == FILE_SIZE
                assert os.pread(descriptor, FILE_SIZE, OFFSET) == data
        signal.setitimer(signal.ITIMER_REAL, 0)

    run_in_child(write_and_read_with_signals)


def test_a_writer_that_is_killed_in_its_call_leaves_whole_blocks_and_a_usable_descriptor(cluster, paths):
    buffer = StallingBuffer(cluster, "plain")
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        writer = multiprocessing.get_context("fork").Process(target=buffer.write, args=[descriptor])
        buffer.daemon.send_signal(signal.SIGSTOP)
        writer.start()
        time.sleep(STALL_DURATION)
        writer.kill()
        buffer.daemon.send_signal(signal.SIGCONT)
        writer.join()
        os.fsync(descriptor)
    data = read_blocks(paths[1])
    assert data.startswith(b"n") and data[buffer.size] == ord("o") and find_torn_block(data) is None


@pytest.mark.parametrize("valid_size", [MIB - BLOCK_SIZE, MIB], ids=["default_request_size", "raised_request_size"])
def test_a_call_that_ends_at_a_bad_address_leaves_nothing_behind(paths, valid_size):
    mapping = mmap.mmap(-1, FILE_SIZE)
    mapping[:] = b"w" * FILE_SIZE
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    assert LIBC.mprotect(ctypes.c_void_p(address + valid_size), BLOCK_SIZE, 0) == 0
    arguments = [ctypes.c_void_p(address), ctypes.c_size_t(FILE_SIZE), ctypes.c_long(OFFSET)]
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        assert LIBC.pwrite(descriptor, *arguments) == valid_size
        assert paths[1].read_bytes().count(b"w") == valid_size
        assert LIBC.pread(descriptor, *arguments) == valid_size
        paths[1].write_bytes(b"x" * FILE_SIZE)
        assert os.pread(descriptor, 1, OFFSET + valid_size) == b"x"


@pytest.mark.parametrize("flags", [os.O_DIRECT, os.O_APPEND], ids=["direct", "append"])
def test_a_write_that_ends_at_the_file_size_limit_is_complete(paths, flags):
    limit = OFFSET + MIB - BLOCK_SIZE
    os.truncate(paths[0], OFFSET)

    def write_beyond_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit))
        with open_descriptor(paths[0], os.O_WRONLY | flags) as descriptor:
            assert os.pwrite(descriptor, bytes(FILE_SIZE), OFFSET) == limit - OFFSET
            assert paths[1].stat().st_size == limit

    run_in_child(write_beyond_limit)


@requires_root
def test_a_write_that_stops_at_the_end_of_a_mapped_file_stores_its_short_count(cluster, tmp_path):
    mount = cluster.mount()
    for size in (MIB - BLOCK_SIZE, MIB):  # The limit of a request depends on the kernel.
        with (
            open(tmp_path / "buffer", "w+b") as source,
            open_descriptor(mount / "file", os.O_WRONLY | os.O_CREAT) as target,
        ):
            source.truncate(2 * MIB)
            with mmap.mmap(source.fileno(), 0) as mapping:
                source.truncate(size)
                os.ftruncate(target, 0)
                count = os.pwrite(target, mapping, 100)
            os.fsync(target)
            assert os.fstat(target).st_size == 100 + count


@contextlib.contextmanager
def write_from_truncated_source(cluster, mounts, source_path):
    """Yields the descriptor of "file" and the short count of another thread's write of b"n" to it."""
    source_path.write_bytes(b"n" * FILE_SIZE)
    with (
        open(source_path, "r+b") as source,
        mmap.mmap(source.fileno(), 0) as mapping,
        open_descriptor(mounts[0] / "file", os.O_WRONLY | os.O_CREAT) as target,
        open_descriptor(mounts[1] / "file", os.O_WRONLY) as other,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        os.write(other, bytes(FILE_SIZE))
        # The first part is inspected, and then waits for the lease of the paused mount.
        with pause_mount(cluster, mounts[1]):
            write = pool.submit(os.pwrite, target, mapping, OFFSET)
            time.sleep(STALL_DURATION)
            source.truncate(MIB - BLOCK_SIZE)
        yield target, write.result()


@requires_root
def test_the_fsync_of_another_thread_confirms_no_dropped_byte_of_a_short_count(cluster, mounts, tmp_path):
    is_synced = False
    try:
        with write_from_truncated_source(cluster, mounts, tmp_path / "source") as (descriptor, count):
            os.fsync(descriptor)
            is_synced = True
    except OSError as error:
        assert error.errno == errno.EIO
    stored_count = (mounts[1] / "file").read_bytes().count(b"n")
    assert stored_count == count or (not is_synced and stored_count == count - OFFSET)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_the_fsync_of_another_thread_aborts_no_stalled_write(cluster, paths, flags):
    buffer = StallingBuffer(cluster, "plain")
    with open_descriptor(paths[0], os.O_WRONLY | flags) as descriptor, concurrent.futures.ThreadPoolExecutor() as pool:
        with buffer.stall(buffer.write, descriptor) as write:
            sync = pool.submit(os.fsync, descriptor)
            time.sleep(0.1)
        assert write.result() == buffer.size
        sync.result()
    assert paths[1].read_bytes().count(b"n") == buffer.size


@requires_root
def test_a_write_whose_mapped_source_is_truncated_stores_its_short_count(cluster, mounts, tmp_path):
    with write_from_truncated_source(cluster, mounts, tmp_path / "source") as (_, count):
        pass
    assert (mounts[1] / "file").read_bytes().count(b"n") == count


@requires_x86_64
@pytest.mark.parametrize("fault", ["stall", "crash"])
def test_an_interrupted_asynchronous_write_tears_no_block(cluster, mounts, fault):
    first, second = mounts
    (first / "file").write_bytes(b"o" * FILE_SIZE)
    buffer = StallingBuffer(cluster, "plain")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with (
            contextlib.suppress(OSError),
            open_descriptor(first / "file", os.O_WRONLY | os.O_SYNC) as descriptor,
            buffer.stall(transfer_asynchronously, descriptor, True, buffer.mapping, OFFSET),
        ):
            if fault == "crash":
                time.sleep(5)  # The mount commits what it has buffered.
                kill_processes([cluster.mount_processes[first].pid])
            read = pool.submit(read_blocks, second / "file")
            concurrent.futures.wait([read], timeout=30)
        assert find_torn_block(read.result()) is None
    assert find_torn_block(read_blocks(second / "file")) is None


@requires_root
@requires_x86_64
def test_an_asynchronous_append_that_stalls_for_seconds_fails_instead_of_interleaving(cluster, mounts):
    buffer = StallingBuffer(cluster, "tiny")
    with (
        open_descriptor(mounts[0] / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as first,
        open_descriptor(mounts[1] / "log", os.O_WRONLY | os.O_APPEND) as second,
    ):
        with buffer.stall(lambda: transfer_asynchronously(first, True, buffer.mapping, 0, segment_size=20)) as call:
            os.write(second, b"x")
        assert call.result() < buffer.size
    assert (mounts[1] / "log").read_bytes().endswith(b"nx")


def write_through_io_submit(descriptor, buffer):
    return transfer_asynchronously(descriptor, True, buffer.mapping, OFFSET, segment_size=20)


def write_through_reused_entry(descriptor, buffer):
    ring = Ring(1)
    ring.submit_vectored_write(descriptor, buffer.segments, OFFSET)
    ring.erase_entries()
    return ring.wait_for_result()


@requires_root
@requires_x86_64
@pytest.mark.parametrize(
    ("write", "flags"),
    [(write_through_io_submit, 0), (write_through_io_submit, os.O_DIRECT), (write_through_reused_entry, os.O_DIRECT)],
)
def test_a_stalled_asynchronous_write_of_small_vectors_tears_no_block(cluster, paths, write, flags):
    buffer = StallingBuffer(cluster, "tiny")
    with concurrent.futures.ThreadPoolExecutor() as pool, open_descriptor(paths[0], os.O_WRONLY | flags) as descriptor:
        with buffer.stall(write, descriptor, buffer) as call:
            time.sleep(3)
            read = pool.submit(read_blocks, paths[1])
            concurrent.futures.wait([read], timeout=2)
        assert find_torn_block(read.result()) is None
        assert call.result() == buffer.size
    assert read_blocks(paths[1]) == (b"n" * (OFFSET + buffer.size)).ljust(FILE_SIZE, b"o")


@requires_root
@requires_x86_64
def test_a_killed_asynchronous_write_of_small_vectors_tears_no_block(cluster, paths):
    buffer = StallingBuffer(cluster, "tiny")
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
        writer = multiprocessing.get_context("fork").Process(target=write_through_io_submit, args=[descriptor, buffer])
        buffer.daemon.send_signal(signal.SIGSTOP)
        writer.start()
        wait_until(lambda: "folio" in Path(f"/proc/{writer.pid}/wchan").read_text())
        time.sleep(2 * STALL_DURATION)
        writer.kill()
        time.sleep(STALL_DURATION)
        buffer.daemon.send_signal(signal.SIGCONT)
        writer.join()
    assert find_torn_block(read_blocks(paths[1])) is None


@requires_x86_64
def test_a_stalled_asynchronous_read_of_small_vectors_returns_no_torn_block(cluster, paths):
    buffer = StallingBuffer(cluster, "tiny")
    with (
        open_descriptor(paths[0], os.O_RDONLY | os.O_DIRECT) as descriptor,
        buffer.stall(
            lambda: transfer_asynchronously(descriptor, False, buffer.mapping, OFFSET, segment_size=20)
        ) as call,
        open_descriptor(paths[1], os.O_WRONLY) as writer,
    ):
        os.write(writer, b"x" * FILE_SIZE)
    assert call.result() == -errno.EIO or find_torn_block(b"o" * OFFSET + buffer.mapping[:]) is None


def copy_with_sendfile(source, target, length, source_offset=0):
    os.lseek(target, OFFSET, os.SEEK_SET)
    return os.sendfile(target, source, source_offset, length)


def copy_with_copy_file_range(source, target, length, source_offset=0):
    return os.copy_file_range(source, target, length, source_offset, OFFSET)


@requires_root
@pytest.mark.parametrize("copy", [copy_with_sendfile, copy_with_copy_file_range])
def test_an_unaligned_copy_writes_exactly_its_range(paths, copy):
    data = make_data(256 * 1024, seed=1)
    paths[0].with_name("source").write_bytes(data)
    with (
        open_descriptor(paths[0].with_name("source"), os.O_RDONLY) as source,
        open_descriptor(paths[0], os.O_WRONLY) as target,
    ):
        for length in (64 * 1024, 64 * 1024 + 1, 200_000, 256 * 1024, MIB):
            assert copy(source, target, length) == len(data[:length])
            assert paths[1].read_bytes() == (b"o" * OFFSET + data[:length]).ljust(FILE_SIZE, b"o")
            paths[1].write_bytes(b"o" * FILE_SIZE)


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
def test_a_copy_of_a_file_in_proc_has_one_version(paths):
    source_path = Path("/proc/thread-self/mountinfo")
    expected = source_path.read_text()
    with (
        open_descriptor(source_path, os.O_RDONLY) as source,
        open_descriptor(paths[0], os.O_WRONLY | os.O_TRUNC) as target,
    ):
        # The descriptor keeps the rest of the first line, whose next version is longer.
        os.write(target, os.read(source, 1))
        run_command("mount", "--make-shared", expected.split()[4])
        while os.sendfile(target, source, None, MIB) > 0:
            pass
    # The removal of a mount point in another namespace can remove a line.
    lines = paths[0].read_text().splitlines()
    assert set(lines) <= set(expected.splitlines()) and lines[-1] == expected.splitlines()[-1]


@requires_root
def test_a_copy_of_a_growing_file_writes_only_its_count(cluster, paths):
    source_path = paths[0].with_name("source")
    source_path.write_bytes(b"n" * 64 * BLOCK_SIZE)
    with (
        open_descriptor(source_path, os.O_RDWR | os.O_APPEND) as source,
        open_descriptor(paths[0], os.O_WRONLY) as target,
        open_descriptor(paths[1], os.O_WRONLY) as other,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        os.write(other, b"o" * FILE_SIZE)
        with cluster.pause_mount(paths[1].parent):  # The first part waits for its lease.
            copy = pool.submit(copy_with_copy_file_range, source, target, FILE_SIZE)
            time.sleep(STALL_DURATION)
            os.write(source, b"n" * BLOCK_SIZE)
        assert copy.result() == paths[1].read_bytes().count(b"n")


@requires_root
def test_a_copy_of_a_growing_file_on_another_mount_writes_only_its_count(paths):
    source_path = paths[1].with_name("source")

    def copy_sources():
        for _ in repeat_for(4):
            source_path.write_bytes(b"n" * 32 * BLOCK_SIZE)
            with (
                open_descriptor(source_path, os.O_RDWR | os.O_APPEND) as source,
                open_descriptor(paths[0], os.O_WRONLY) as target,
                concurrent.futures.ThreadPoolExecutor() as pool,
            ):
                os.write(target, b"o" * MIB)
                copy = pool.submit(copy_with_copy_file_range, source, target, FILE_SIZE)
                for _ in range(8):
                    time.sleep(0.001)
                    os.write(source, b"n" * BLOCK_SIZE)
                assert copy.result() == paths[0].read_bytes().count(b"n")

    def load_pages():
        with open(paths[0], "rb") as file, mmap.mmap(file.fileno(), MIB, prot=mmap.PROT_READ) as mapping:
            for _ in repeat_for(4):
                mapping[:]
                time.sleep(0.001)

    run_in_children(lambda function: function(), zip([copy_sources, load_pages]))


@contextlib.contextmanager
def keep_loading_block(path, block_index):
    with (
        open(path, "rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        repeat_in_child(lambda: mapping[block_index * BLOCK_SIZE]),
    ):
        yield


@requires_root
@pytest.mark.parametrize("is_target_mapped", [False, True])
def test_a_copy_that_a_signal_ends_writes_only_its_count(cluster, paths, tmp_path, request, is_target_mapped):
    (tmp_path / "source").write_bytes(b"n" * MIB)
    request.addfinalizer(
        functools.partial(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, lambda *_: None))
    )
    with (
        open_descriptor(tmp_path / "source", os.O_RDONLY) as source,
        open_descriptor(paths[0], os.O_WRONLY) as target,
        open_descriptor(paths[1], os.O_WRONLY) as other,
        concurrent.futures.ThreadPoolExecutor(1) as pool,
        keep_loading_block(paths[0], 16) if is_target_mapped else contextlib.nullcontext(),
    ):
        thread_id = pool.submit(threading.get_ident).result()
        os.write(other, b"o" * FILE_SIZE)
        with cluster.pause_mount(paths[1].parent):
            copy = pool.submit(copy_with_sendfile, source, target, MIB)
            time.sleep(STALL_DURATION)
            signal.pthread_kill(thread_id, signal.SIGUSR1)
        assert copy.result() == paths[1].read_bytes().count(b"n")


@requires_root
@pytest.mark.parametrize(
    ("copy", "source_index"),
    [(copy_with_sendfile, None), (copy_with_copy_file_range, 0), (copy_with_copy_file_range, 1)],
)
def test_an_unaligned_copy_beside_another_writer_tears_no_block(paths, tmp_path, copy, source_index):
    sources = [(tmp_path if source_index is None else paths[source_index].parent) / letter for letter in "ab"]
    for source in sources:
        source.write_bytes(source.name.encode() * FILE_SIZE)
    os.truncate(paths[0], 12 * MIB)

    def copy_sources():
        with open_descriptor(paths[0], os.O_WRONLY) as target:
            for _, path in zip(repeat_for(4), itertools.cycle(sources)):
                with open_descriptor(path, os.O_RDONLY) as source:
                    assert copy(source, target, FILE_SIZE) == FILE_SIZE

    def write_other_block():
        with open_descriptor(paths[0], os.O_WRONLY) as target:
            for _ in repeat_for(4):
                os.pwrite(target, bytes(BLOCK_SIZE), 4 * MIB)

    def load_other_pages():
        with open(paths[1], "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            for _ in repeat_for(4):
                assert not any(mapping[8 * MIB :: BLOCK_SIZE])
                time.sleep(0.01)

    def check_blocks():
        with open_descriptor(paths[1], os.O_RDONLY) as descriptor:
            for _ in repeat_for(4):
                assert find_torn_block(os.pread(descriptor, FILE_SIZE, 0)[BLOCK_SIZE:]) is None

    run_in_children(lambda function: function(), zip([copy_sources, write_other_block, load_other_pages, check_blocks]))


@requires_root
@pytest.mark.parametrize("copy", [copy_with_sendfile, copy_with_copy_file_range])
def test_unaligned_copies_in_opposite_directions_tear_no_block(mounts, copy):
    """Each waits for its source, of which the other has locked a block."""
    length, source_offsets = MIB, (2 * MIB, 4 * MIB)
    for name in "xy":
        (mounts[0] / name).write_bytes(b"a" * source_offsets[1] + b"b" * length)

    def copy_ranges(index):
        with (
            open_descriptor(mounts[index] / "xy"[index], os.O_RDONLY) as source,
            open_descriptor(mounts[index] / "yx"[index], os.O_WRONLY) as target,
        ):
            for _, offset in zip(repeat_for(3), itertools.cycle(reversed(source_offsets))):
                assert copy(source, target, length, offset) == length

    def check_blocks(index):
        with open_descriptor(mounts[index] / "yx"[index], os.O_RDONLY) as descriptor:
            for _ in repeat_for(3):
                assert find_torn_block(os.pread(descriptor, length, 0)[BLOCK_SIZE:]) is None
                time.sleep(0.01)

    run_in_children(lambda function, index: function(index), itertools.product([copy_ranges, check_blocks], range(2)))


@requires_root
@pytest.mark.parametrize("is_source_separate", [True, False])
def test_an_fsync_beside_an_unaligned_copy_tears_no_block(paths, tmp_path, is_source_separate):
    source_path = tmp_path / "source" if is_source_separate else paths[0]
    source_path.write_bytes(b"o" * 2 * FILE_SIZE + b"a" * FILE_SIZE + b"b" * FILE_SIZE)

    def copy_sources():
        with open_descriptor(paths[0], os.O_WRONLY) as target, open_descriptor(source_path, os.O_RDONLY) as source:
            for _, index in zip(repeat_for(3), itertools.cycle((2, 3))):
                assert copy_with_sendfile(source, target, FILE_SIZE, index * FILE_SIZE) == FILE_SIZE

    def sync_file():
        with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
            for _ in repeat_for(3):
                os.fsync(descriptor)

    def check_blocks():
        with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
            for _ in repeat_for(3):
                assert find_torn_block(os.pread(descriptor, FILE_SIZE, 0)[BLOCK_SIZE:]) is None

    run_in_children(lambda function: function(), zip([copy_sources, sync_file, check_blocks]))


def test_a_mapping_by_another_thread_blocks_no_unaligned_write(paths):
    def map_repeatedly():
        """Unlike the mmap module, ctypes releases the interpreter's lock."""
        mmap_function = ctypes.CDLL(None).mmap
        mmap_function.restype, length = ctypes.c_void_p, ctypes.c_size_t(BLOCK_SIZE)
        for _ in range(200):
            with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
                address = mmap_function(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
                assert LIBC.munmap(ctypes.c_void_p(address), length) == 0
            time.sleep(0.002)

    def write_repeatedly():
        data = b"n" * (FILE_SIZE - OFFSET)
        with open_descriptor(paths[0], os.O_WRONLY) as descriptor, concurrent.futures.ThreadPoolExecutor() as pool:
            mappings = pool.submit(map_repeatedly)
            while not mappings.done():
                assert os.pwrite(descriptor, data, OFFSET) == len(data)
                time.sleep(0.05)
            mappings.result()

    process = multiprocessing.get_context("fork").Process(target=write_repeatedly)
    process.start()
    process.join(60)
    exit_code = process.exitcode
    process.kill()
    assert exit_code == 0
