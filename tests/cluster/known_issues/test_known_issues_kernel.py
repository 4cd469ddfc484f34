"""Known issues of calls that the kernel answers itself, or whose requests do not tell the mount enough."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import MIB, kill_processes, run_command, wait_until
from known_issue import expect_known_failure, mark_known_issue
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    LOCK_FORMAT,
    find_torn_block,
    open_descriptor,
    pack_lock,
    requires_root,
    run_in_child,
    run_in_children,
    set_record_lock,
    transfer_asynchronously,
    try_lock,
)
from test_asynchronous_appends import append_beside_sparse_extension
from test_mapping_races import requires_x86_64
from test_nested_mounts import send_detached_tree
from test_split_calls import FILE_SIZE, OFFSET, StallingBuffer, read_blocks
from test_supervisor import list_supervisors

RWF_NOAPPEND = 0x20


@mark_known_issue("a lock on a directory is local to its mount")
def test_a_lock_on_a_directory_excludes_other_mounts(mounts):
    with open_descriptor(mounts[0], os.O_RDONLY) as first, open_descriptor(mounts[1], os.O_RDONLY) as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        with expect_known_failure():
            assert not try_lock(lambda: fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB))


@mark_known_issue("F_GETLK gives a process id instead of -1 for an open-file-description lock")
def test_a_conflicting_description_lock_has_no_process(cluster):
    path = cluster.mount() / "file"
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as first, open_descriptor(path, os.O_RDWR) as second:
        set_record_lock(first, fcntl.F_WRLCK, 0, 1)
        conflict = fcntl.fcntl(second, fcntl.F_GETLK, pack_lock(fcntl.F_WRLCK, 0, 1))
    with expect_known_failure():
        assert struct.unpack(LOCK_FORMAT, conflict)[4] == -1


@mark_known_issue("a store changes the modification time only at its write-back", is_race=True)
def test_stat_shows_the_time_of_a_store(cluster):
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, BLOCK_SIZE)
        os.utime(descriptor, (1000, 1000))
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0] = 1
            with expect_known_failure():
                assert os.fstat(descriptor).st_mtime != 1000


@mark_known_issue("the position after an append omits another mount's concurrent append", is_race=True)
def test_the_position_after_a_concurrent_append_is_the_end_of_its_data(mounts):
    (mounts[0] / "log").touch()

    def append_records(mount, letter):
        records = {}
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
            for index in range(300):
                record = b"%s%07d" % (letter, index)
                os.write(descriptor, record)
                records[os.lseek(descriptor, 0, os.SEEK_CUR)] = record
        return records

    results = run_in_children(append_records, zip(mounts, (b"a", b"b"), strict=True))
    data = (mounts[0] / "log").read_bytes()
    with expect_known_failure():
        assert all(data.endswith(record, 0, end) for records in results for end, record in records.items())


@requires_x86_64
@mark_known_issue("a large asynchronous write that returns ENOSPC can still extend the file", is_race=True)
def test_an_asynchronous_write_that_is_refused_does_not_extend_the_file(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        result = transfer_asynchronously(descriptor, True, bytearray(b"x" * 192 * MIB), 0)
        with expect_known_failure():
            assert os.fstat(descriptor).st_size == max(result, 0)


@requires_root
@requires_x86_64
@mark_known_issue("an untraced write of over 256 vectors tears a block if it stalls for 2 s", is_race=True)
def test_a_stalled_untraced_write_of_small_vectors_tears_no_block(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(b"o" * FILE_SIZE)
    buffer = StallingBuffer(cluster, "tiny")
    with ThreadPoolExecutor() as pool, open_descriptor(first / "file", os.O_WRONLY) as descriptor:
        with buffer.stall(lambda: transfer_asynchronously(descriptor, True, buffer.mapping, OFFSET, segment_size=20)):
            time.sleep(3)
            read = pool.submit(read_blocks, second / "file")
            wait([read], timeout=2)
        with expect_known_failure():
            assert find_torn_block(read.result()) is None


@requires_root
@mark_known_issue("a mount that may not trace its caller appends a write with RWF_NOAPPEND", is_race=True)
def test_an_untraced_write_without_the_append_flag_is_not_appended(cluster):
    second = cluster.mount()
    cluster.drop_mount_capabilities("sys_ptrace")
    first = cluster.mount()
    (second / "file").write_bytes(b"old")
    with (
        ThreadPoolExecutor() as pool,
        open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as appender,
        open_descriptor(first / "file", os.O_WRONLY | os.O_APPEND) as descriptor,
    ):
        with cluster.pause_mount(first):
            append = pool.submit(os.write, appender, b"aaaa")
            time.sleep(0.15)
            write = pool.submit(os.pwritev, descriptor, [b"WW"], 3, RWF_NOAPPEND)
            time.sleep(0.15)
        append.result()
        expected = [b"oldaaaa"] if write.exception() else [b"oldWWaa", b"oldWWaaaa"]
    with expect_known_failure():
        assert (second / "file").read_bytes() in expected


@requires_root
@mark_known_issue("before Linux 6.18, only one syncfs fails after a mount and its supervisor were killed", is_race=True)
def test_each_syncfs_fails_after_a_mount_and_its_supervisor_were_killed(cluster):
    second = cluster.mount()
    cluster.mount_options = ["loop_syncfs"]
    first = cluster.mount()
    descriptors = [os.open(first, os.O_RDONLY) for _ in range(3)]
    LIBC.syncfs(descriptors[0])  # A newer kernel then sends no further SYNCFS request.
    os.write(writer := os.open(first / "file", os.O_CREAT | os.O_WRONLY), b"data")
    process_ids = [*list_supervisors(cluster.mount_processes[first]), cluster.mount_processes[first].pid]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    kill_processes(process_ids)
    results = [LIBC.syncfs(descriptor) for descriptor in descriptors]
    for descriptor in (*descriptors, writer):
        LIBC.close(descriptor)
    with expect_known_failure():
        assert 0 not in results or (second / "file").read_bytes() == b"data"


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@mark_known_issue("a remote rename unmounts a file system in a mount tree that only a socket keeps", is_race=True)
def test_a_hidden_nested_mount_follows_a_remote_rename(mounts):
    first, second = mounts
    (first / "old/nested").mkdir(parents=True)
    receiver, sender = socket.socketpair()
    with receiver, sender:
        run_in_child(lambda: send_detached_tree(first, sender))
        (second / "old").rename(second / "new")
        os.path.exists(first / "old")
        [tree] = socket.recv_fds(receiver, 1, 1)[1]
    try:
        os.mknod("new/nested/file", dir_fd=tree)
    finally:
        os.close(tree)
    with expect_known_failure():
        assert os.listdir(second / "new/nested") == []


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@mark_known_issue("in an overlay, a hard link gives ESTALE once its first name is removed")
def test_a_hard_link_in_an_overlay_outlasts_its_first_name(cluster, tmp_path):
    mount = cluster.mount()
    lower, merged, upper, work = tmp_path / "lower", tmp_path / "merged", mount / "upper", mount / "work"
    for directory in (lower, merged, upper, work):
        directory.mkdir()
    run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={lower},upperdir={upper},workdir={work}", merged)
    try:
        (merged / "first").write_bytes(b"data")
        os.link(merged / "first", merged / "second")
        (merged / "second").stat()
        (merged / "first").unlink()
        with expect_known_failure(errno.ESTALE):
            assert (merged / "second").read_bytes() == b"data"
    finally:
        run_command("umount", "--lazy", merged)


@mark_known_issue("a futex wakes only the waiters on its own mount")
def test_a_mutex_in_a_mapped_file_wakes_a_waiter_on_another_mount(mounts):
    def map_mutex(mount):
        with open_descriptor(mount / "mutex", os.O_RDWR) as descriptor:
            return (ctypes.c_char * BLOCK_SIZE).from_buffer(mmap.mmap(descriptor, BLOCK_SIZE))

    def has_waiter_finished():
        mutex, attributes, process_shared = map_mutex(mounts[0]), ctypes.create_string_buffer(64), 1
        LIBC.pthread_mutexattr_setpshared(attributes, process_shared)
        assert LIBC.pthread_mutex_init(mutex, attributes) == LIBC.pthread_mutex_lock(mutex) == 0
        waiter = multiprocessing.get_context("fork").Process(
            target=lambda: LIBC.pthread_mutex_lock(map_mutex(mounts[1]))
        )
        waiter.start()
        try:
            wait_until(lambda: "futex" in Path(f"/proc/{waiter.pid}/wchan").read_text())
            LIBC.pthread_mutex_unlock(mutex)
            waiter.join(3)
            return not waiter.is_alive()
        finally:
            waiter.kill()
            waiter.join()

    (mounts[0] / "mutex").write_bytes(bytes(BLOCK_SIZE))
    has_finished = run_in_child(has_waiter_finished)
    with expect_known_failure():
        assert has_finished


@requires_root
@requires_x86_64
@mark_known_issue("an ambiguous append fills a hole that a reader has seen", is_race=True)
def test_an_append_with_a_reused_entry_fills_no_hole_that_was_read(cluster, mounts):
    is_hole_filled = append_beside_sparse_extension(cluster, mounts, first_flags=0)
    with expect_known_failure():
        assert not is_hole_filled


@requires_root
@mark_known_issue("the supervisor of a paused mount raises the cached size", is_race=True)
def test_a_cached_statx_on_a_paused_mount_gives_the_size_of_an_unchanged_file(cluster):
    mount = cluster.mount()
    (mount / "file").write_bytes(b"data")
    with open_descriptor(mount / "file", os.O_RDONLY) as descriptor:
        time.sleep(0.1)
        with cluster.pause_mount(mount):
            time.sleep(2.5)
            status, flags = ctypes.create_string_buffer(256), 0x5000  # AT_EMPTY_PATH | AT_STATX_DONT_SYNC
            assert LIBC.statx(descriptor, b"", flags, 0, status) == 0
    with expect_known_failure():
        assert struct.unpack_from("Q", status, 40) == (4,)


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@mark_known_issue("the first lookup of a moved directory with a mount in another namespace gives EINTR", is_race=True)
def test_the_old_name_above_a_mount_in_another_namespace_gives_enoent(mounts):
    first, second = mounts
    (first / "old/volume").mkdir(parents=True)
    command = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount -t tmpfs tmpfs "$0" && echo && read line',
        second / "old/volume",
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        assert container.stdout.readline() == b"\n"
        (first / "old").rename(first / "new")
        with expect_known_failure(errno.EINTR):
            assert not (second / "old").exists()
