"""System calls on a mount behave as POSIX specifies, also between two mounts."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import stat
import subprocess
import sys

import pytest
from harness import MIB, make_data, run_command, wait_until
from system_calls import (
    BLOCK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    LIBC,
    NOBODY,
    RENAME_EXCHANGE,
    RENAME_NOREPLACE,
    allocate_range,
    expect_errno,
    open_descriptor,
    pack_lock,
    rename_with_flags,
    requires_root,
    run_in_children,
    try_lock,
)

DIRENT_NAME_OFFSET = 19


@pytest.mark.parametrize("flags", [0, RENAME_EXCHANGE])
def test_rename_moves_directories_that_another_mount_has_moved(mounts, flags):
    first, second = mounts
    for path in ("a/source/child", "a/target", "b", "c"):
        (first / path).mkdir(parents=True)
    with open_descriptor(first / "a/source", os.O_DIRECTORY) as descriptor:
        (second / "a/source").rename(second / "b/source")
        (second / "a/target").rename(second / "c/target")
        rename_with_flags(first / "b/source", first / "c/target", flags)
        os.mkdir("created", dir_fd=descriptor)
        assert os.fstat(descriptor).st_ino == (first / "c/target").stat().st_ino
    (first / "c/target/child").rename(first / "child")
    (first / "c/target/file").touch()
    for _ in range(20):
        (second / "c/target").rename(second / "a/target")
        (first / "a/target").rename(first / "c/target")
    assert sorted(os.listdir(first / "c/target")) == ["created", "file"]


def test_an_open_directory_follows_a_move_by_another_mount(mounts):
    first, second = mounts
    (first / "a/moved").mkdir(parents=True)
    with open_descriptor(first / "a/moved", os.O_DIRECTORY) as descriptor:
        (second / "a/moved").rename(second / "moved")
        for _ in range(3):
            assert (first / "moved").is_dir()
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(first / "moved")


def test_attributes_links_and_special_files(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"contents")
    os.utime(first / "file", ns=(-1_500_000_001, 1_234_567_890_123_456_789))
    (first / "file").chmod(0o640)
    os.link(first / "file", first / "link")
    (first / "symlink").symlink_to("file")
    os.mkfifo(first / "fifo")
    status = (second / "link").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_001, 1_234_567_890_123_456_789)
    assert (status.st_mode, status.st_nlink, status.st_size) == (stat.S_IFREG | 0o640, 2, 8)
    assert (second / "symlink").read_bytes() == b"contents"
    assert (second / "symlink").lstat().st_size == 4
    assert (second / "fifo").is_fifo()
    assert 0 < os.statvfs(first).f_bavail <= os.statvfs(first).f_blocks
    with expect_errno(errno.ENAMETOOLONG):
        (first / ("x" * 256)).touch()

    (first / "other").write_bytes(b"other")
    with expect_errno(errno.EEXIST):
        rename_with_flags(first / "file", first / "other", RENAME_NOREPLACE)
    rename_with_flags(first / "file", first / "other", RENAME_EXCHANGE)
    assert (second / "file").read_bytes() == b"other"
    with open_descriptor(first, os.O_DIRECTORY) as directory:
        os.fsync(directory)

    os.setxattr(first / "file", "user.name", b"a\0b")
    assert os.getxattr(second / "file", "user.name") == b"a\0b"
    assert os.listxattr(second / "file") == ["user.name"]
    with expect_errno(errno.EEXIST):
        os.setxattr(second / "file", "user.name", b"", os.XATTR_CREATE)
    os.removexattr(second / "file", "user.name")
    with expect_errno(errno.ENODATA):
        os.getxattr(first / "file", "user.name")


def test_size_changes_and_appends(mounts):
    first, second = mounts
    with open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.write(descriptor, b"x" * 10000)
        os.posix_fallocate(descriptor, 0, 12000)
        run_command("fallocate", "--punch-hole", "--offset", 100, "--length", 5000, second / "file")
        assert os.pread(descriptor, MIB, 0) == b"x" * 100 + bytes(5000) + b"x" * 4900 + bytes(2000)
        (second / "file").write_bytes(b"ab")
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"c")
        with open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as other:
            os.write(other, b"d")
            os.write(descriptor, b"e")
        (second / "file").unlink()
        assert os.pread(descriptor, MIB, 0) == b"abcde"


def test_page_cache_is_not_stale_after_a_new_open(mounts):
    first, second = mounts
    for seed in range(3):
        data = make_data(3 * MIB + 5, seed)
        with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as writer:
            os.write(writer, data)
        os.utime(first / "file", ns=(0, 0))
        with open(second / "file", "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == data


def test_shared_mapping_is_written_back_at_its_own_offset(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(3 * BLOCK_SIZE))
    with open(first / "file", "a+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[BLOCK_SIZE : BLOCK_SIZE + 3] = b"new"
        mapping.flush()
        assert (second / "file").read_bytes() == bytes(BLOCK_SIZE) + b"new" + bytes(2 * BLOCK_SIZE - 3)


def test_direct_reads_follow_another_mount(mounts):
    first, second = mounts
    (first / "file").touch()
    with open_descriptor(second / "file", os.O_RDONLY | os.O_DIRECT) as reader, mmap.mmap(-1, 8 * MIB) as buffer:
        for size in (5 * MIB + 1, MIB, 100, 3 * MIB):
            data = make_data(size, size)
            (first / "file").write_bytes(data)
            assert buffer[: os.preadv(reader, [buffer], 0)] == data


@pytest.mark.parametrize(
    "offset, segment_size, read_flags", [(0, 3 * MIB, 0), (100, 3 * MIB, 0), (0, 3101, 0), (512, 3 * MIB, os.O_DIRECT)]
)
def test_large_calls_never_tear_a_block(mounts, offset, segment_size, read_flags):
    first, second = mounts
    size = 3 * MIB // segment_size * segment_size
    (first / "file").write_bytes(bytes(offset + size))

    def overwrite():
        with open_descriptor(first / "file", os.O_WRONLY) as writer:
            for value in range(1, 100):
                os.pwritev(writer, [bytes([value]) * segment_size] * (size // segment_size), offset)

    with concurrent.futures.ThreadPoolExecutor() as pool, open_descriptor(second / "file", read_flags) as reader:
        writing = pool.submit(overwrite)
        while not writing.done():
            data = bytes(offset) + os.pread(reader, size, offset)
            for start in range(BLOCK_SIZE, len(data), BLOCK_SIZE):
                block = data[start : start + BLOCK_SIZE]
                assert block.count(block[0]) == len(block), f"the block at offset {start} is torn"
        writing.result()


def test_concurrent_creates_open_the_same_file(mounts):
    def append_to_files(mount):
        for index in range(100):
            with open_descriptor(mount / str(index), os.O_CREAT | os.O_WRONLY | os.O_APPEND) as descriptor:
                os.write(descriptor, b"x")

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(append_to_files, mounts))
    assert {path.read_bytes() for path in mounts[0].iterdir()} == {b"xx"}


def test_directory_positions_survive_removals(mounts):
    first, second = mounts
    LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
    LIBC.telldir.restype = ctypes.c_long
    names = [f"{index:0100}" for index in range(1500)]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: os.mknod(first / name), names))
    directory = ctypes.c_void_p(LIBC.opendir(bytes(second)))

    def read_entries():
        while entry := LIBC.readdir(directory):
            yield ctypes.string_at(entry + DIRENT_NAME_OFFSET).decode(), ctypes.c_long(LIBC.telldir(directory))

    entries = list(read_entries())
    listed = [name for name, _ in entries]
    assert sorted(listed) == [".", "..", *names]
    first_stream, directory = directory, ctypes.c_void_p(LIBC.opendir(bytes(second)))
    LIBC.seekdir(directory, entries[1200][1])
    assert [name for name, _ in read_entries()] == listed[1201:]
    LIBC.closedir(directory)
    directory = first_stream
    for name in listed[2:20]:
        (first / name).unlink()
    for index in (1200, 19, 700, len(entries) - 1):
        LIBC.seekdir(directory, entries[index][1])
        assert [name for name, _ in read_entries()] == listed[index + 1 :]
    for index in (1200, 19):
        LIBC.seekdir(directory, ctypes.c_long(0))
        assert next(read_entries())[0] == "."
        LIBC.seekdir(directory, entries[index][1])
        assert [name for name, _ in read_entries()] == listed[index + 1 :]
    LIBC.rewinddir(directory)
    assert [name for name, _ in read_entries()] == listed[:2] + listed[20:]
    LIBC.closedir(directory)


def test_locks_hold_across_mounts_until_close(mounts):
    first, second = mounts
    (first / "file").touch()
    lock_functions = [
        lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
        lambda descriptor: fcntl.fcntl(descriptor, fcntl.F_SETLK, pack_lock(fcntl.F_WRLCK, 10, 20)),
        lambda descriptor: fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, pack_lock(fcntl.F_WRLCK, 10, 0)),
    ]
    for lock in lock_functions:
        with open_descriptor(second / "file", os.O_RDWR) as contender:
            with open_descriptor(first / "file", os.O_RDWR) as holder:
                wait_until(lambda: try_lock(lambda: lock(holder)), timeout=5)  # noqa: B023
                assert not try_lock(lambda: lock(contender))  # noqa: B023
            wait_until(lambda: try_lock(lambda: lock(contender)), timeout=5)  # noqa: B023


def test_a_deadlock_between_record_locks_fails_one_call(mounts):
    (mounts[0] / "file").touch()
    barrier = multiprocessing.get_context("fork").Barrier(2)

    def lock_both_bytes(mount, offset):
        with open(mount / "file", "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
            barrier.wait()
            try:
                fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - offset)
            except OSError as error:
                return error.errno
        return 0

    assert sorted(run_in_children(lock_both_bytes, zip(mounts, (0, 1), strict=True))) == [0, errno.EDEADLK]


def test_lock_wait_ends_on_a_signal_or_an_unlock(mounts):
    first, second = mounts
    script = "import fcntl, sys; file = open(sys.argv[1], 'r+'); print(flush=True); fcntl.lockf(file, fcntl.LOCK_EX)"
    with open(first / "file", "w") as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        command = [sys.executable, "-c", script, second / "file"]
        interrupted, waiting = (subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(2))
        for process in (interrupted, waiting):
            process.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.3)
        interrupted.terminate()
        assert interrupted.wait(5) == -signal.SIGTERM
    assert waiting.wait(5) == 0


@requires_root
def test_other_users_are_checked_and_clear_set_id_bits(mounts):
    first, second = mounts

    def run_as_nobody(script):
        return run_command("sh", "-c", script, check=False, user=NOBODY, group=NOBODY, cwd=second).returncode

    (first / "file").touch(0o644)
    assert run_as_nobody("echo >> file") != 0
    for script in ("echo >> file", ": > file", "truncate -s 5 file"):
        (first / "file").chmod(0o6777)
        assert run_as_nobody(script) == 0
        assert stat.S_IMODE((first / "file").stat().st_mode) == 0o777


def test_termination_unmounts_and_commits_buffered_writes(cluster):
    first, second = cluster.mount(), cluster.mount()
    descriptor = os.open(first / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"contents")
    cluster.mount_processes[first].terminate()
    assert cluster.mount_processes[first].wait(20) == 0
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert not first.is_mount()
    assert (second / "file").read_bytes() == b"contents"


def test_st_blocks_follows_a_large_hole(cluster):
    with open_descriptor(cluster.mount() / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        for index in range(4000):
            os.pwrite(descriptor, b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
        os.fsync(descriptor)
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, 8000 * BLOCK_SIZE)
        assert os.fstat(descriptor).st_blocks == 0
