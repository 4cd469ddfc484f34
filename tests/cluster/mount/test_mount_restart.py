"""After a crash, the supervisor starts a successor. Readers only wait, and no write is lost without an error."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import re
import subprocess
import sys
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, Cluster, kill_processes, make_data, run_command, wait_until
from system_calls import (
    BLOCK_SIZE,
    HAS_SYNCFS,
    LIBC,
    expect_errno,
    find_torn_block,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    sync_file_system,
)
from test_mappings import is_loadable, map_file, repeat_for, run_concurrently, write_synced
from test_mount_upgrade import is_locked, upgrade_mount
from test_split_calls import CALL_SHAPES, FILE_SIZE, OFFSET, StallingBuffer


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


def read_mount_log(mount):
    return (mount.parent / "logs" / f"{mount.name}.log").read_text()


def list_process_ids(mount):
    """Returns the processes that have served the mount, with the present one last."""
    return [int(text) for text in re.findall(r"process (\d+) has (?:mounted|restarted)", read_mount_log(mount))]


def kill_mount(mount):
    """Returns the number of the mount's processes so far."""
    wait_until(lambda: list_process_ids(mount))
    process_ids = list_process_ids(mount)
    kill_processes(process_ids[-1:])
    return len(process_ids)


def crash_and_restart(mount):
    process_count = kill_mount(mount)
    wait_until(lambda: len(list_process_ids(mount)) > process_count)


@in_each_kernel_mode
def test_descriptors_without_uncommitted_writes_continue(mounts):
    first, second = mounts
    with open(first / "file", "ab", buffering=0) as file, open(first / "unlinked", "w+b", buffering=0) as unlinked:
        (first / "unlinked").unlink()
        for replace_program in (crash_and_restart, crash_and_restart, upgrade_mount, crash_and_restart):
            for writer in (file, unlinked):
                writer.write(b"a")
                os.fsync(writer.fileno())
            replace_program(first)
        time.sleep(2)  # Several renewals, after which the shard would purge an inode that they omit.
        assert os.pread(unlinked.fileno(), 10, 0) == b"aaaa"
    assert (second / "file").read_bytes() == b"aaaa"
    run_command("fusermount3", "-u", first)
    wait_until(lambda: "the kernel has closed the connection" in read_mount_log(first))


@in_each_kernel_mode
def test_lost_writes_fail_their_descriptors_also_after_another_crash(mounts):
    first, second = mounts
    descriptor = os.open(first / "file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"a")
    crash_and_restart(first)
    if HAS_SYNCFS:
        with expect_errno(errno.EIO):
            sync_file_system(descriptor)
    crash_and_restart(first)
    for call in (lambda: os.write(descriptor, b"b"), lambda: os.pread(descriptor, 1, 0), lambda: os.fsync(descriptor)):
        with expect_errno(errno.EIO):
            call()
    with expect_errno(errno.EIO):
        os.close(descriptor)
    (first / "file").write_bytes(b"c")
    assert (second / "file").read_bytes() == b"c"


@pytest.mark.parametrize("shape", CALL_SHAPES)
def test_a_split_read_returns_no_torn_block_across_a_restart(cluster, shape):
    first, second = cluster.mount(), cluster.mount()
    for is_overwritten in (False, True):
        (second / "file").write_bytes(b"o" * FILE_SIZE)
        buffer = StallingBuffer(cluster, shape)
        with open_descriptor(first / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
            with buffer.stall(buffer.read, descriptor) as call:
                crash_and_restart(first)
                if is_overwritten:
                    with open_descriptor(second / "file", os.O_WRONLY) as writer:
                        os.write(writer, b"w" * FILE_SIZE)
            data = buffer.mapping[: call.result()]
        if is_overwritten:
            assert find_torn_block(data[:1] * OFFSET + data) is None
        else:
            assert data == b"o" * buffer.size


@pytest.mark.parametrize("shape", CALL_SHAPES)
def test_a_split_write_tears_no_block_across_a_restart(cluster, shape):
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(b"o" * FILE_SIZE)
    buffer = StallingBuffer(cluster, shape)
    with open_descriptor(first / "file", os.O_WRONLY) as descriptor:
        with buffer.stall(buffer.write, descriptor) as call:
            with open_descriptor(second / "file", os.O_WRONLY) as writer:
                os.write(writer, b"w" * FILE_SIZE)
            crash_and_restart(first)
        assert call.result() < buffer.size
    assert (second / "file").read_bytes() == b"w" * FILE_SIZE


@pytest.mark.slow
def test_an_append_stays_contiguous_across_a_restart(cluster):
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(b"")
    buffer = StallingBuffer(cluster, "plain")
    with open_descriptor(first / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
        with buffer.stall(buffer.write, descriptor) as call:
            # This waits until the stalled append has lost its range lock, and commits its first part.
            with open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as writer:
                os.write(writer, b"w")
            crash_and_restart(first)
        length = call.result()
    assert length < buffer.size
    assert (second / "file").read_bytes() == b"n" * length + b"w"


def test_a_removed_inode_keeps_its_attributes(mounts):
    path = mounts[0] / "file"
    path.write_bytes(b"data")
    with open_descriptor(path, os.O_PATH) as descriptor:
        path.unlink()
        time.sleep(2)  # The shard purges the inode.
        expected = os.fstat(descriptor)
        crash_and_restart(mounts[0])
        actual = os.fstat(descriptor)
    assert (actual.st_size, actual.st_mtime_ns) == (4, expected.st_mtime_ns)


def test_a_repaired_loss_stays_repaired(cluster):
    mount = cluster.mount()
    script = (
        "import os, sys; os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), b'a'); print(flush=True); input()"
    )
    command = [sys.executable, "-c", script, mount / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        crash_and_restart(mount)
        writer.kill()
    (mount / "file").write_bytes(b"new")
    crash_and_restart(mount)
    with open_descriptor(mount / "file", os.O_WRONLY) as descriptor:
        os.fsync(descriptor)


def test_a_process_that_opened_a_file_after_a_lost_lock_continues(cluster, mounts):
    first, second = mounts
    script = "import fcntl, sys; fcntl.flock(file := open(sys.argv[1], 'w'), fcntl.LOCK_EX); print(flush=True); input()"
    command = [sys.executable, "-c", script, first / "lock"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        with cluster.pause_mount(first), open(second / "lock") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
        (first / "before").mkdir()
        with open(first / "lock") as file:
            crash_and_restart(first)
            (first / "after").mkdir()
        holder.kill()


def test_other_mounts_forget_the_size_of_lost_appends(mounts):
    first, second = mounts
    (second / "file").write_bytes(b"a")
    with open_descriptor(second / "file", os.O_RDONLY) as reader:

        def read_cached_size():
            return int.from_bytes(fcntl.ioctl(reader, termios.FIONREAD, bytes(4)), sys.byteorder)

        with expect_errno(errno.EIO), open_descriptor(first / "file", os.O_WRONLY | os.O_APPEND) as writer:
            os.write(writer, b"lost")
            assert read_cached_size() == 5
            crash_and_restart(first)
        wait_until(lambda: read_cached_size() == 1, timeout=20)


def test_lost_stores_fail_their_mapping(mounts):
    first, second = mounts
    (second / "file").write_bytes(b"o")
    with expect_errno(errno.EIO), map_file(first / "file") as (_, mapping):
        mapping[:] = b"s"
        crash_and_restart(first)
        assert (second / "file").read_bytes() == b"o"
        assert not is_loadable(mapping)


@in_each_kernel_mode
def test_cached_pages_and_sizes_show_no_old_value(mounts):
    first, second = mounts
    for name in ("open", "closed"):
        (second / name).write_bytes(b"old")

    def map_read_only(name):
        with open(first / name, "rb") as file:
            return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    for _ in range(2):  # The second open uses the page cache.
        with map_read_only("closed") as mapping:
            assert mapping[:] == b"old"
    with map_read_only("open") as mapping:
        assert mapping[:] == b"old"
        kill_mount(first)
        write_synced(second / "open", 0, b"new")
        assert mapping[:] == b"new"
    (second / "closed").write_bytes(b"n")
    with map_read_only("closed") as mapping:
        assert mapping[:] == b"n"


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf], ids=["flock", "fcntl"])
def test_locks_and_their_waiters_continue(mounts, lock_function):
    first, second = mounts
    with (
        ThreadPoolExecutor(1) as pool,
        open_descriptor(second / "lock", os.O_CREAT | os.O_RDWR) as waiter,
        open_descriptor(first / "lock", os.O_RDWR) as holder,
    ):
        lock_function(holder, fcntl.LOCK_EX)
        acquisition = pool.submit(lock_function, waiter, fcntl.LOCK_EX)
        for mount in 2 * mounts:
            crash_and_restart(mount)
        assert not acquisition.done()
        lock_function(holder, fcntl.LOCK_UN)
        acquisition.result(30)
        crash_and_restart(second)
        assert is_locked(first / "lock", lock_function)
    wait_until(lambda: not is_locked(first / "lock", lock_function))


def test_a_directory_stream_continues_after_its_earlier_names_are_removed(mounts):
    first, second = mounts
    names = [f"{index:04}{'x' * 240}" for index in range(400)]
    for name in names:
        (second / name).touch()
    listed_names = []
    for entry in os.scandir(first):
        listed_names.append(entry.name)
        (second / entry.name).unlink()
        if len(listed_names) % 90 == 0:
            crash_and_restart(first)
    assert listed_names == names


@in_each_kernel_mode
def test_under_load_no_read_fails_and_no_write_is_lost_silently(mounts):
    first, second = mounts
    data, duration = make_data(8 * MIB, 0), 5
    (second / "constant").write_bytes(data)
    (second / "counter").write_bytes(bytes(8))
    (second / "directories").mkdir()

    def read_files():
        for _ in repeat_for(duration):
            assert (first / "constant").read_bytes() == data
            assert "constant" in os.listdir(first)

    def load_remote_writes():
        with open(first / "counter", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            for count in repeat_for(duration):
                write_synced(second / "counter", 0, count.to_bytes(8))
                assert int.from_bytes(mapping[:]) == count

    def list_successes(change):
        indexes = []
        for index in repeat_for(duration):
            try:
                change(index)
                indexes.append(index)
            except OSError as error:
                assert error.errno == errno.EIO
        return indexes

    def write_file(index):
        with open(first / f"file-{index}", "wb", buffering=0) as file:
            for start in range(0, 64 * BLOCK_SIZE, BLOCK_SIZE):
                file.write(data[start : start + BLOCK_SIZE])

    def create_directory(index):
        (first / f"directories/{index}").mkdir()

    def sync_mount(_):
        with open_descriptor(first, os.O_RDONLY) as descriptor:
            sync_file_system(descriptor)

    def crash_repeatedly():
        for _ in range(8):
            time.sleep(0.4)
            crash_and_restart(first)

    file_indexes, directory_indexes, *_ = run_concurrently(
        lambda: list_successes(write_file),
        lambda: list_successes(create_directory),
        lambda: list_successes(sync_mount),
        read_files,
        read_files,
        load_remote_writes,
        crash_repeatedly,
    )
    assert {(second / f"file-{index}").read_bytes() for index in file_indexes} == {data[: 64 * BLOCK_SIZE]}
    assert set(map(str, directory_indexes)) <= set(os.listdir(second / "directories"))
    assert os.listdir(first / "directories") == os.listdir(second / "directories")


@requires_root
def test_a_nested_mount_follows_a_remote_rename_after_a_restart(mounts):
    first, second = mounts
    (first / "old/nested").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "none", first / "old/nested")  # The lazy unmount of `first` ends it.
    (first / "old/nested/file").touch()
    crash_and_restart(first)
    (second / "old").rename(second / "new")
    assert not (first / "old").exists()
    assert (first / "new/nested/file").exists()


def test_a_mount_that_keeps_crashing_ends(cluster):
    mount = cluster.mount()
    for _ in range(10):
        crash_and_restart(mount)
    kill_mount(mount)
    wait_until(lambda: "restarted 10 times" in read_mount_log(mount))
    with pytest.raises(OSError):
        os.listdir(mount)


def test_a_mount_with_norestart_ends_at_its_crash(cluster):
    cluster.mount_options = ["norestart"]
    mount = cluster.mount()
    upgrade_mount(mount)
    kill_mount(mount)
    with pytest.raises(OSError) as raised:
        os.listdir(mount)
    assert raised.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)


def read_entries(directory):
    """Returns the long names of one small getdents64, and the position after them."""
    buffer = ctypes.create_string_buffer(1024)
    if LIBC.getdents64(directory, buffer, len(buffer)) < 0:
        raise OSError(ctypes.get_errno(), "getdents64")
    return re.findall(rb"\d{250}", buffer.raw), os.lseek(directory, 0, os.SEEK_CUR)


@contextlib.contextmanager
def list_and_crash(mount):
    for index in range(40):
        os.mknod(mount / f"{index:0250}")
    with open_descriptor(mount, os.O_RDONLY) as directory:
        replies = [read_entries(directory) for _ in range(12)]
        crash_and_restart(mount)
        yield directory, replies


def test_a_position_in_a_directory_outlasts_a_restart(cluster):
    mount = cluster.mount()
    with list_and_crash(mount) as (directory, replies):
        for index, replace_program in ((0, upgrade_mount), (5, crash_and_restart), (2, upgrade_mount)):
            os.lseek(directory, replies[index][1], os.SEEK_SET)
            assert read_entries(directory)[0] == replies[index + 1][0] != []
            replace_program(mount)
