"""Calls that the kernel answers from its cached size of a file, appends, and holes."""

import errno
import fcntl
import mmap
import os
import signal
import socket
import struct
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, make_data, run_command, wait_until
from system_calls import (
    BLOCK_SIZE,
    expect_errno,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_child,
    run_in_children,
    transfer_asynchronously,
)
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import repeat_for

RWF_NOAPPEND = 0x20


def get_cached_size(descriptor):
    """FIONREAD sends no request to the mount."""
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def read_with_sendfile(descriptor):
    """Returns the first MiB of the file. Recent kernels read it through the page cache, up to the cached size."""
    with open(os.memfd_create("copy"), "rb", buffering=0) as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, 0, MIB), 0)


@requires_root
@in_each_kernel_mode
def test_the_cached_size_follows_every_change_of_another_mount(mounts):
    first, second = mounts
    buffer = mmap.mmap(-1, MIB)
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR | os.O_APPEND) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        open_descriptor(second / "copy", os.O_CREAT | os.O_RDWR) as copy,
    ):
        changes = [
            lambda seed: os.write(writer, make_data(5000, seed)),
            lambda seed: os.ftruncate(writer, 100 + seed),
            lambda seed: os.posix_fallocate(writer, 0, 3000 + seed),
        ]
        for seed in range(30):
            changes[seed % len(changes)](seed)
            expected = os.pread(writer, MIB, 0)
            assert get_cached_size(reader) == len(expected)
            assert buffer[: transfer_asynchronously(reader, False, buffer, 0)] == expected
            assert os.pread(copy, os.copy_file_range(reader, copy, MIB, 0, 0), 0) == expected


@requires_root
def test_large_writes_and_copies_reach_the_sizes_and_mappings_of_both_mounts(mounts):
    first, second = mounts
    data = make_data(5 * MIB + 100, 1)
    (second / "source").write_bytes(data)
    expected = bytearray(make_data(3 * MIB, 2))
    with (
        open_descriptor(first / "source", os.O_RDONLY) as source,
        open_descriptor(first / "target", os.O_CREAT | os.O_RDWR) as target,
        open_descriptor(second / "target", os.O_RDONLY) as reader,
    ):
        os.pwrite(target, expected, 0)
        assert get_cached_size(reader) == len(expected)
        with mmap.mmap(target, 0) as own_mapping, mmap.mmap(reader, 0, prot=mmap.PROT_READ) as other_mapping:
            for source_offset, target_offset in [(0, BLOCK_SIZE), (BLOCK_SIZE, 0), (100, 2 * MIB), (MIB, 9 * MIB)]:
                own_mapping[0] = own_mapping[2 * MIB] = expected[0] = expected[2 * MIB] = 7
                copied = data[source_offset:]
                assert os.copy_file_range(source, target, 8 * MIB, source_offset, target_offset) == len(copied)
                expected = expected.ljust(target_offset, b"\0")
                expected[target_offset : target_offset + len(copied)] = copied
                assert get_cached_size(reader) == get_cached_size(target) == len(expected)
                assert own_mapping[:] == other_mapping[:] == expected[: 3 * MIB]
                assert os.pread(reader, 16 * MIB, 0) == expected


@in_each_kernel_mode
def test_sizes_and_mappings_stay_coherent_after_a_failover_and_a_pause(cluster, mounts):
    first, second = mounts
    (first / "file").write_bytes(b"a")
    leader_ids = cluster.list_leaders_first()
    with (
        open_descriptor(first / "file", os.O_WRONLY) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
    ):
        assert mapping[:] == b"a"
        cluster.kill_servers(*leader_ids[:2])
        for size in range(2, 10):
            os.pwrite(writer, bytes([size]) * size, 0)
            assert get_cached_size(reader) == mapping[0] == size

        cluster.mount_processes[second].send_signal(signal.SIGSTOP)
        try:
            os.pwrite(writer, bytes([20]) * 20, 0)
        finally:
            cluster.mount_processes[second].send_signal(signal.SIGCONT)
        wait_until(lambda: get_cached_size(reader) == 20 and mapping[0] == 20)
        os.pwrite(writer, b"x", 20)
        assert get_cached_size(reader) == 21


def test_the_parts_of_an_asynchronous_append_stay_in_order(mounts):
    first, second = mounts
    expected = b""
    for seed, (length, flags) in enumerate([(8 * MIB, 0), (3 * MIB + 1, 0), (8 * MIB, os.O_DIRECT)] * 2):
        buffer = bytearray(make_data(length, seed))
        with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY | os.O_APPEND | flags) as descriptor:
            assert transfer_asynchronously(descriptor, True, buffer, 0) == length
        expected += buffer
    assert (second / "file").read_bytes() == expected


def test_the_append_flag_of_a_call_overrides_that_of_its_descriptor(mounts):
    first, second = mounts
    lengths = [10, 10, 5000, 2 * MIB + 1]

    def append_records(index):
        with open_descriptor(mounts[index % 2] / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
            for _ in range(20):
                os.pwritev(descriptor, [bytes([index]) * lengths[index]], 0, os.RWF_APPEND)

    run_in_children(append_records, [[index] for index in range(len(lengths))])
    data, offset = (first / "file").read_bytes(), 0
    assert len(data) == 20 * sum(lengths)
    while offset < len(data):
        length = lengths[data[offset]]
        assert data.count(data[offset], offset, offset + length) == length
        offset += length

    with open_descriptor(first / "other", os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"aaaa")
        if transfer_asynchronously(descriptor, True, bytearray(b"b"), 1, RWF_NOAPPEND) != -errno.EOPNOTSUPP:
            os.pwritev(descriptor, [b"c"], 2, RWF_NOAPPEND)
            assert (second / "other").read_bytes() == b"abca"


def test_uncommitted_data_is_never_reported_as_a_hole(mounts):
    first, second = mounts
    with open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as writer:
        os.ftruncate(writer, 100 * MIB)
        assert os.fstat(writer).st_blocks == 0
        os.pwrite(writer, bytes(BLOCK_SIZE), 50 * MIB)
        assert os.fstat(writer).st_blocks * 512 == BLOCK_SIZE
        for mount in mounts:
            with open_descriptor(mount / "file", os.O_RDONLY) as reader:
                assert os.lseek(reader, 0, os.SEEK_HOLE) == 0
                assert os.lseek(reader, 0, os.SEEK_DATA) == 50 * MIB
                assert os.lseek(reader, 50 * MIB + 1, os.SEEK_DATA) == 50 * MIB + 1
                assert os.lseek(reader, 50 * MIB, os.SEEK_HOLE) == 50 * MIB + BLOCK_SIZE
                for offset, whence in [(51 * MIB, os.SEEK_DATA), (100 * MIB, os.SEEK_HOLE), (-1, os.SEEK_DATA)]:
                    with expect_errno(errno.ENXIO):
                        os.lseek(reader, offset, whence)

        with mmap.mmap(writer, 0) as mapping, open_descriptor(second / "file", os.O_RDONLY) as reader:
            mapping[-1] = 1
            for descriptor in (writer, reader):
                assert os.lseek(descriptor, 100 * MIB - 1, os.SEEK_HOLE) == 100 * MIB


@requires_root
def test_a_thread_in_its_next_call_after_an_attribute_change_delays_no_extension(cluster, mounts):
    first, second = mounts
    paused_mount = cluster.mount()

    def measure_extension(index):
        """The thread's next call is a page fault, which waits 3 s for the paused mount."""
        has_changed_mode = threading.Event()
        with (
            open_descriptor(paused_mount / f"leased-{index}", os.O_CREAT | os.O_WRONLY) as holder,
            open_descriptor(first / f"file-{index}", os.O_CREAT | os.O_WRONLY) as extender,
            open_descriptor(second / f"file-{index}", os.O_RDONLY) as watcher,
            open(os.memfd_create("copy"), "wb", buffering=0) as copy,
            ThreadPoolExecutor(1) as pool,
        ):
            os.write(holder, b"data")
            with open(second / f"leased-{index}", "rb") as file:
                mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            os.pwrite(holder, b"data", 0)
            os.fsync(holder)
            cluster.mount_processes[paused_mount].send_signal(signal.SIGSTOP)
            try:
                call = pool.submit(lambda: (os.fchmod(watcher, 0o664), has_changed_mode.set(), copy.write(mapping)))
                assert has_changed_mode.wait(60)
                time.sleep(0.1)
                start_time = time.monotonic()
                os.write(extender, b"x")
                duration = time.monotonic() - start_time
            finally:
                cluster.mount_processes[paused_mount].send_signal(signal.SIGCONT)
            call.result()
            mapping.close()
        return duration

    # A mount that waits for the thread takes 2 s each time. Load can delay only some of the attempts.
    assert any(measure_extension(index) < 1.9 for index in range(5))


@requires_root
@pytest.mark.parametrize("flags", [0, os.O_APPEND])
@pytest.mark.parametrize("capabilities", ["dac_read_search", "dac_read_search,sys_ptrace"])
def test_seek_end_follows_a_truncation_and_a_write_on_an_unprivileged_mount(cluster, flags, capabilities):
    first = cluster.mount()
    cluster.drop_mount_capabilities(*capabilities.split(","))
    second = cluster.mount()
    (first / "file").write_bytes(bytes(100_000))
    with open_descriptor(second / "file", os.O_WRONLY | flags) as descriptor:
        os.truncate(first / "file", 0)
        for size in (6, 12):
            os.write(descriptor, b"record")
            assert os.lseek(descriptor, 0, os.SEEK_END) == size


@requires_root
@in_each_kernel_mode
def test_a_detached_mount_follows_a_truncation(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(10_000))
    with open_descriptor(second / "file", os.O_RDONLY) as descriptor:
        run_command("fusermount3", "-uz", second)
        os.truncate(first / "file", 10)
        assert struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4))) == (10,)


@requires_root
def test_the_cached_size_of_an_unprivileged_mount_follows_a_truncation(cluster):
    first = cluster.mount()
    cluster.drop_mount_capabilities("dac_read_search")
    second = cluster.mount()
    (first / "file").write_bytes(bytes(100))
    with open_descriptor(second / "file", os.O_RDONLY) as reader:
        os.truncate(first / "file", 10)
        assert get_cached_size(reader) == 10


@requires_root
def test_a_descriptor_on_another_mount_hides_no_opener_from_an_unprivileged_mount(cluster):
    first = cluster.mount()
    cluster.drop_mount_capabilities("dac_read_search")
    second = cluster.mount()
    for name in ("file", "other"):
        (first / name).write_bytes(bytes(100))
    with open_descriptor(first / "file", os.O_WRONLY) as writer, open_descriptor(second / "other", os.O_RDONLY):
        os.truncate(first / "other", 10)  # The second mount scans the descriptors of this process.
        with open_descriptor(second / "file", os.O_RDONLY) as reader:
            os.ftruncate(writer, 10)
            assert get_cached_size(reader) == 10


def open_in_child(path, flags):
    """Returns a file whose opener has exited."""
    sender, receiver = socket.socketpair()
    with sender, receiver:
        run_in_child(lambda: socket.send_fds(sender, [b"x"], [os.open(path, flags)]))
        return open(socket.recv_fds(receiver, 1, 1)[1][0], "rb", buffering=0)


@requires_root
def test_a_detached_mount_follows_a_truncation_of_a_file_whose_opener_has_exited(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(10_000))
    with open_in_child(second / "file", os.O_RDONLY) as file:
        run_command("fusermount3", "-uz", second)
        os.truncate(first / "file", 10)
        assert get_cached_size(file) == 10


@requires_root
def test_utimes_keeps_the_write_lease_of_a_mapped_file_whose_opener_has_exited(cluster):
    path = cluster.mount() / "file"
    with open_in_child(path, os.O_CREAT | os.O_RDWR) as file:

        def get_lease_after_utimes():
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            os.ftruncate(file.fileno(), BLOCK_SIZE)
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[0] = 1
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                os.utime(file.fileno(), (1000, 1000))
                return fcntl.fcntl(file, fcntl.F_GETLEASE)

        assert run_in_child(get_lease_after_utimes) == fcntl.F_WRLCK


@requires_root
def test_the_cached_size_follows_a_truncation_beside_local_writers(mounts):
    first, second = mounts
    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        repeat_in_child(lambda: os.pwrite(descriptor, b"x", 0)),
        repeat_in_child(lambda: os.pwrite(descriptor, b"y", 1)),
    ):
        sizes = [100_000, 10] * 200
        assert [os.ftruncate(other, size) or get_cached_size(descriptor) for size in sizes].count(10) == 200


def test_the_cached_size_follows_another_mount_during_a_write(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_WRONLY) as other,
        repeat_in_child(lambda: os.pwrite(descriptor, b"x", 0)),
    ):
        for count in repeat_for(15):
            size = 100 + count % 2 * 5000
            os.ftruncate(other, size)
            assert get_cached_size(descriptor) == size


@requires_root
@requires_x86_64
def test_the_cached_size_follows_a_truncation_beside_a_deep_queue_of_writes(mounts):
    first, second = mounts
    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_RDWR | os.O_DIRECT) as descriptor,
    ):
        os.ftruncate(other, MIB)
        buffer = mmap.mmap(-1, BLOCK_SIZE)
        with repeat_in_child(lambda: transfer_asynchronously(descriptor, True, buffer, 0, request_count=200)):
            for count in repeat_for(4):
                size = MIB + count % 2 * MIB
                os.ftruncate(other, size)
                assert get_cached_size(descriptor) == size


@requires_root
def test_the_cached_size_follows_a_truncation_on_a_mount_that_cannot_read_descriptors(cluster):
    first = cluster.mount()
    cluster.drop_mount_capabilities("sys_ptrace", "dac_read_search")
    second = cluster.mount()
    (first / "file").write_bytes(b"x" * 100)
    with (
        open_descriptor(first / "file", os.O_WRONLY) as writer,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
    ):
        os.ftruncate(writer, 10)
        assert get_cached_size(reader) == 10
        (second / "file").unlink()
        os.ftruncate(writer, 5)
        assert get_cached_size(reader) == 5
        run_command("fusermount3", "-uz", second)
        os.ftruncate(writer, 2)
        assert read_with_sendfile(reader) == b"xx"


def check_cached_reads_during_shrinks(mounts, changes, access_mode=os.O_WRONLY):
    """Runs a process for each mount index and set of calls in `changes`. The file never has a zero byte."""
    (mounts[0] / "file").write_bytes(b"x" * 5000)

    def repeat_calls(mount_index, calls):
        flags = os.O_RDONLY if calls & {"sendfile", "read"} else access_mode | os.O_APPEND
        with open_descriptor(mounts[mount_index] / "file", flags) as descriptor:
            for _ in repeat_for(3):
                if "sendfile" in calls:
                    assert read_with_sendfile(descriptor).count(0) == 0
                if "read" in calls:
                    assert os.pread(descriptor, MIB, 0).count(0) == 0
                if "append" in calls:
                    os.write(descriptor, b"x" * 1000)
                if "truncate" in calls:
                    os.ftruncate(descriptor, 5000)

    run_in_children(repeat_calls, [(0, {"sendfile"}), (0, {"read"}), *changes])


@requires_root
@pytest.mark.parametrize(("appender_index", "truncator_index"), [(0, 0), (0, 1), (1, 0)])
def test_cached_reads_return_no_padding_beside_appends_and_truncations(mounts, appender_index, truncator_index):
    check_cached_reads_during_shrinks(mounts, [(appender_index, {"append"}), (truncator_index, {"truncate"})])


@requires_root
@pytest.mark.parametrize(("appender_index", "truncator_index"), [(0, 0), (0, 1), (1, 0)])
def test_cached_reads_of_writable_pages_return_no_padding(mounts, appender_index, truncator_index):
    changes = [(appender_index, {"append"}), (truncator_index, {"truncate"})]
    check_cached_reads_during_shrinks(mounts, changes, os.O_RDWR)


@requires_root
def test_cached_reads_return_no_padding_while_two_mounts_shrink_a_file(mounts):
    check_cached_reads_during_shrinks(mounts, [(index, {"append", "truncate"}) for index in (0, 1)])


@requires_root
@requires_x86_64
@pytest.mark.parametrize("truncator_index", [0, 1])
def test_an_append_follows_an_asynchronous_write_that_has_raced_with_a_shrink(mounts, truncator_index):
    check_appends_after_racing_shrinks(mounts[0], mounts[truncator_index], seconds=4)


def check_appends_after_racing_shrinks(writing_mount, truncating_mount, seconds):
    block = mmap.mmap(-1, BLOCK_SIZE)
    with (
        open_descriptor(writing_mount / "file", os.O_CREAT | os.O_RDWR | os.O_DIRECT) as writer,
        open_descriptor(truncating_mount / "file", os.O_RDWR) as truncator,
        ThreadPoolExecutor(1) as pool,
    ):
        for count in repeat_for(seconds):
            os.ftruncate(truncator, 4 * BLOCK_SIZE)
            truncation = pool.submit(os.ftruncate, truncator, 2 * BLOCK_SIZE)
            time.sleep(count % 5 * 0.0005)
            result = transfer_asynchronously(writer, True, block, 2 * BLOCK_SIZE)
            assert result in (BLOCK_SIZE, -errno.EIO)  # It starts at an end of the file that moves.
            truncation.result()
            size = len(os.pread(truncator, MIB, 0))
            os.pwritev(writer, [block], 0, os.RWF_APPEND)
            assert len(os.pread(truncator, MIB, 0)) == size + BLOCK_SIZE
