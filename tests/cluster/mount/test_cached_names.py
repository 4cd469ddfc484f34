"""Inodes and names that a mount or its kernel still has after a removal or a move."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import select
import struct
import threading
import time

import pytest
from harness import run_command, wait_until
from networked_cluster import NetworkedCluster, enter_namespace
from system_calls import (
    LIBC,
    RENAME_EXCHANGE,
    expect_errno,
    open_descriptor,
    rename_with_flags,
    requires_root,
    run_in_child,
    run_in_children,
)
from test_mapping_races import repeat_in_child
from test_mappings import repeat_for, run_concurrently
from worker import PINNED_PROCESSOR

pytestmark = requires_root

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_NLINK = 0x1000, 0x4000, 4
IN_DELETE_SELF = 0x400


def test_a_removed_fifo_stays_usable(cluster):
    path = cluster.mount() / "fifo"
    os.mkfifo(path)
    with open_descriptor(path, os.O_RDWR) as descriptor:
        path.unlink()
        time.sleep(3)
        assert os.fstat(descriptor).st_nlink == 0


def test_mkdir_finds_directories_that_keep_moving(mounts):
    first, second = mounts
    for parent in "xy":
        (first / parent / "name").mkdir(parents=True)

    def create_repeatedly(path):
        for _ in range(2000):
            with contextlib.suppress(FileExistsError):
                path.mkdir()

    with repeat_in_child(lambda: rename_with_flags(first / "x/name", first / "y/name", RENAME_EXCHANGE)):
        run_in_children(create_repeatedly, [[second / parent / "name"] for parent in "xy"])


@requires_root
def test_rename_moves_directories_that_keep_moving(mounts):
    first, second = mounts
    for parent in "xy":
        for name in "abc":
            (first / parent / name).mkdir(parents=True)

    def exchange_repeatedly(mount, seed):
        generator = random.Random(seed)
        for _ in range(300):
            paths = [mount / parent / generator.choice("abc") for parent in "xy"]
            rename_with_flags(*paths, RENAME_EXCHANGE)

    run_in_children(exchange_repeatedly, [[first, 1], [second, 2]])


def test_a_former_parent_is_found_in_its_former_child(mounts):
    first, second = mounts
    (first / "parent/child").mkdir(parents=True)
    with open_descriptor(second / "parent/child", os.O_RDONLY) as child:
        (first / "parent/child").rename(first / "child")
        (first / "parent").rename(first / "child/parent")
        assert os.stat("parent", dir_fd=child).st_ino == (first / "child/parent").stat().st_ino


def check_link_count_during_removal(prepare_cluster, remove, removed_name, checked_name, expected_count):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create("--set", "metadata.shards=1", servers=6)
    first, second = cluster.mount(), cluster.mount()
    (first / "directory").mkdir()
    (first / "kept").touch()
    os.link(first / "kept", first / "directory/removed")
    (first / "directory/subdirectory").mkdir()
    time.sleep(1.5)
    for name in (checked_name, removed_name):
        (first / name).stat()
    sockets = run_command(*enter_namespace(cluster.hub), "ss", "-Htnp").stdout.splitlines()
    ports = [
        line.split()[3].rpartition(":")[2] for line in sockets if f"pid={cluster.mount_processes[first].pid}," in line
    ]
    rules = f"tcp dport {{ {', '.join(ports)} }} drop"
    run_command(
        *enter_namespace(cluster.hub),
        "nft",
        f"table inet cut {{ chain input {{ type filter hook input priority 0; {rules}; }}; }}",
    )
    heal = threading.Timer(2, run_command, [*enter_namespace(cluster.hub), "nft", "delete table inet cut"])
    unlink = threading.Thread(target=remove, args=[first / removed_name])
    heal.start()
    unlink.start()
    try:
        wait_until(lambda: (second / checked_name).stat().st_nlink == expected_count)
        assert (first / checked_name).stat().st_nlink == expected_count
    finally:
        heal.join()
        unlink.join()


def test_the_link_count_never_goes_back_during_an_unlink(prepare_cluster):
    check_link_count_during_removal(prepare_cluster, os.unlink, "directory/removed", "kept", 1)


def test_the_link_count_of_a_directory_never_goes_back_during_an_rmdir(prepare_cluster):
    check_link_count_during_removal(prepare_cluster, os.rmdir, "directory/subdirectory", "directory", 2)


def test_getcwd_follows_a_move_whose_first_lookup_was_in_mkdir(mounts):
    first, second = mounts
    (first / "queued/job").mkdir(parents=True)
    (first / "running").mkdir()

    def get_moved_directory():
        os.chdir(first / "queued/job")
        (second / "queued/job").rename(second / "running/job")
        (first / "running/job/output").mkdir()
        assert os.listdir(first / "running/job") == ["output"]
        return os.getcwd()

    assert run_in_child(get_moved_directory) == str(first / "running/job")


def test_getcwd_follows_a_move_whose_only_lookup_was_in_mkdir(mounts):
    first, second = mounts
    (first / "queued/job").mkdir(parents=True)
    (first / "running").mkdir()

    def get_moved_directory():
        os.chdir(first / "queued/job")
        (second / "queued/job").rename(second / "running/job")
        (first / "running/job/output").mkdir()
        return os.getcwd()

    assert run_in_child(get_moved_directory) == str(first / "running/job")


@pytest.mark.parametrize("create", [os.mkdir, os.mknod])
def test_getcwd_follows_a_move_to_a_name_that_the_mount_has_seen(mounts, create):
    first, second = mounts
    (second / "staging/run").mkdir(parents=True)
    (second / "published").mkdir()
    create(second / "published/latest")

    def get_moved_directory():
        os.stat(first / "published/latest")
        os.chdir(first / "staging/run")
        (second / "published/latest").rename(second / "published/previous")
        (second / "staging/run").rename(second / "published/latest")
        os.stat(first / "published/latest")
        return os.getcwd()

    assert run_in_child(get_moved_directory) == str(first / "published/latest")


def mount_twice(cluster, can_trace):
    """`can_trace` applies to the first mount."""
    second = cluster.mount()
    if not can_trace:
        cluster.drop_mount_capabilities("sys_ptrace")
    return cluster.mount(), second


@pytest.mark.parametrize("can_trace", [True, False])
def test_the_lock_of_a_moved_directory_excludes_others_on_its_mount(cluster, can_trace):
    first, second = mount_twice(cluster, can_trace)
    for name in ("incoming/job", "queued", "running"):
        (first / name).mkdir(parents=True)
    with open_descriptor(first / "incoming/job", os.O_RDONLY) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        (second / "incoming/job").rename(second / "queued/job")
        (first / "queued/job").rename(first / "running/job")
        with open_descriptor(first / "running/job", os.O_RDONLY) as other, expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_the_lock_of_a_moved_directory_survives_a_failed_rename_on_a_mount_that_cannot_trace(cluster):
    first, second = mount_twice(cluster, can_trace=False)
    for name in ("incoming/job", "queued", "running/job/output"):
        (first / name).mkdir(parents=True)
    with open_descriptor(first / "incoming/job", os.O_RDONLY) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        (second / "incoming/job").rename(second / "queued/job")
        with expect_errno(errno.ENOTEMPTY):
            (first / "queued/job").rename(first / "running/job")
        with open_descriptor(first / "queued/job", os.O_RDONLY) as other, expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_only_one_copy_of_a_moved_directory_can_be_open(cluster):
    first, second = mount_twice(cluster, can_trace=False)
    for name in ("incoming/job", "queued", "running/job/output"):
        (first / name).mkdir(parents=True)
    with open_descriptor(first / "incoming/job", os.O_PATH) as old_copy:
        (second / "incoming/job").rename(second / "queued/job")
        with expect_errno(errno.ENOTEMPTY):
            (first / "queued/job").rename(first / "running/job")
        with open_descriptor(first / "queued/job", os.O_RDONLY), expect_errno(errno.ESTALE):
            os.open(".", os.O_RDONLY, dir_fd=old_copy)


def test_getcwd_follows_a_move_whose_first_lookup_was_in_rename(mounts):
    first, second = mounts
    for name in ("incoming/job", "queued", "running"):
        (first / name).mkdir(parents=True)

    def get_moved_directory():
        os.chdir(first / "incoming/job")
        (second / "incoming/job").rename(second / "queued/job")
        (first / "queued/job").rename(first / "running/job")
        os.stat(first / "running/job")
        return os.getcwd()

    assert run_in_child(get_moved_directory) == str(first / "running/job")


def read_link(path):
    with expect_errno(errno.EINVAL):
        os.readlink(path)


def create_existing_directory(path):
    with expect_errno(errno.EEXIST):
        os.mkdir(path)


@pytest.mark.parametrize("can_trace", [True, False])
def test_getcwd_follows_a_move_whose_first_lookup_was_in_readlink(cluster, can_trace):
    first, second = mount_twice(cluster, can_trace)

    def follow_moves(root, next_call):
        os.chdir(first / root / "0/job")
        for index in range(1, 4):
            (second / root / f"{index - 1}/job").rename(second / root / f"{index}/job")
            path = first / root / f"{index}/job"
            read_link(path)
            # Without a further call, the next move begins before anything has confirmed this one.
            for _ in range(index - 1):
                next_call(path)
                assert os.getcwd() == str(path)

    for next_call in (os.listdir, read_link, create_existing_directory):
        for name in ("0/job", "1", "2", "3"):
            (second / next_call.__name__ / name).mkdir(parents=True)
        run_in_child(follow_moves, next_call.__name__, next_call)


def test_getcwd_follows_moves_to_one_name_that_only_readlink_looks_up(mounts):
    first, second = mounts
    (second / "published").mkdir()

    def follow_moves():
        path = bytes(first / "published/latest")
        for index in range(3):
            (second / f"staging/{index}").mkdir(parents=True)
            os.chdir(first / f"staging/{index}")
            (second / f"staging/{index}").rename(second / "published/latest")
            read_link(path)
            assert os.getcwdb() == path
            (second / "published/latest").rename(second / f"published/{index}")

    run_in_child(follow_moves)


def get_cached_link_count(descriptor):
    """link(2) is refused if this is 0."""
    status = ctypes.create_string_buffer(256)
    assert LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, status) == 0
    return struct.unpack_from("I", status, 16)[0]


def test_a_file_can_be_linked_while_its_other_links_are_removed(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=3", servers=6)
    mount = cluster.mount()
    for name in "abc":
        (mount / name).mkdir()
    path = mount / "a" / "file"
    path.touch()

    # A busy processor delays the kernel's handling of the reply to an unlink.
    processors = {PINNED_PROCESSOR}

    def occupy_processor():
        os.sched_setaffinity(0, processors)
        for _ in repeat_for(4):
            pass

    def link_and_unlink(directory):
        os.sched_setaffinity(0, processors)
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        for _ in repeat_for(4):
            os.link(path, mount / directory / "link")
            os.unlink(mount / directory / "link")
            assert get_cached_link_count(descriptor) > 0

    def read_attributes():
        for _ in repeat_for(4):
            os.fstat(descriptor)
            time.sleep(0.0002)

    with open_descriptor(path, os.O_RDONLY) as descriptor:
        run_concurrently(lambda: link_and_unlink("a"), lambda: link_and_unlink("c"), read_attributes, occupy_processor)


@pytest.mark.parametrize("seeks", [False, True])
def test_the_removal_of_the_last_link_is_reported_while_the_first_remover_computes(cluster, seeks):
    mount = cluster.mount()
    (mount / "first").touch()
    os.link(mount / "first", mount / "second")
    step = mmap.mmap(-1, 1)

    def remove_link(name, own_step, next_step):
        while step[0] != own_step:
            pass
        if seeks:
            with open_descriptor(mount / name, os.O_RDONLY) as descriptor:
                os.lseek(descriptor, 0, os.SEEK_END)
        os.unlink(mount / name)
        step[0] += 1
        while step[0] != next_step:
            pass

    with open(LIBC.inotify_init1(0), "rb", buffering=0) as events:
        assert LIBC.inotify_add_watch(events.fileno(), bytes(mount / "second"), IN_DELETE_SELF) > 0
        run_in_children(remove_link, [["first", 0, 2], ["second", 1, 2]])
        assert select.select([events], [], [], 30)[0]
