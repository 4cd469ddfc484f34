"""Open bugs in what a mount and its kernel answer."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import time

from harness import MIB, make_data
from known_issue import expect_known_failure, mark_known_issue
from system_calls import (
    BLOCK_SIZE,
    RENAME_EXCHANGE,
    open_descriptor,
    rename_with_flags,
    requires_root,
    run_in_child,
    run_in_children,
    transfer_asynchronously,
)
from test_limits import check_memory_of_listings
from test_mapping_races import get_lease_after_write_backs, repeat_in_child, requires_x86_64
from test_mappings import repeat_for
from test_mount_upgrade import upgrade_mount

pytestmark = requires_root


@mark_known_issue("getcwd fails in a directory that another mount has renamed")
def test_getcwd_follows_a_rename_by_another_mount(mounts):
    first, second = mounts
    (first / "old").mkdir()

    def get_renamed_directory():
        os.chdir(second / "old")
        (first / "old").rename(first / "new")
        assert not (second / "old").exists()
        with expect_known_failure(errno.ENOENT):
            return os.getcwd()

    assert run_in_child(get_renamed_directory) == str(second / "new")


@requires_x86_64
@mark_known_issue("an asynchronous read into a shared mapping loses the pages dropped meanwhile", is_race=True)
def test_an_asynchronous_read_into_a_mapping_loses_nothing(cluster):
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
            assert transfer_asynchronously(source, False, mapping, 0) == len(data)
            mapping.flush()
    with expect_known_failure():
        assert hash((mount / "target").read_bytes()) == hash(data)


@mark_known_issue("truncations, appends, sendfile and mappings stall each other for 2 s", is_race=True)
def test_truncations_appends_and_mappings_do_not_stall_each_other(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(5000))

    def access_mapping(path, mode, access):
        with open(path, mode) as file, mmap.mmap(file.fileno(), 5000, access=access) as mapping:
            mapping[-1] if access == mmap.ACCESS_READ else mapping.write_byte(1)

    with (
        open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as descriptor,
        open_descriptor(first / "file", os.O_WRONLY) as writer,
        open_descriptor("/proc/self/exe", os.O_RDONLY) as source,
        repeat_in_child(lambda: (os.ftruncate(descriptor, 5000), time.sleep(0.03))),
        repeat_in_child(lambda: os.sendfile(writer, source, 0, 4097) and os.lseek(writer, 0, os.SEEK_SET)),
        repeat_in_child(lambda: access_mapping(second / "file", "rb", mmap.ACCESS_READ)),
        repeat_in_child(lambda: access_mapping(first / "file", "r+b", mmap.ACCESS_WRITE)),
    ):
        for _ in repeat_for(20):
            start_time = time.monotonic()
            os.write(descriptor, b"x" * 100)
            with expect_known_failure():
                assert time.monotonic() - start_time < 1.9
            time.sleep(0.003)


@mark_known_issue("the kernel checks a rename against the old path of a directory's descriptor")
def test_a_former_parent_can_be_moved_into_its_former_child(mounts):
    first, second = mounts
    (first / "parent/child").mkdir(parents=True)
    with open_descriptor(second / "parent/child", os.O_RDONLY) as child:
        (first / "parent/child").rename(first / "child")
        with expect_known_failure(errno.EINVAL):
            os.rename(second / "parent", "parent", dst_dir_fd=child)


@mark_known_issue("the kernel repeats a call only once if it cannot move a directory's entry", is_race=True)
def test_stat_finds_directories_that_keep_moving(mounts):
    first, second = mounts
    for name in ("x/a", "x/b", "y/a", "y/b"):
        (first / name).mkdir(parents=True)

    def call_repeatedly(index):
        generator = random.Random(index)
        for _ in repeat_for(10):
            names = [f"{parent}/{generator.choice('ab')}" for parent in generator.sample("xy", 2)]
            if index == 0:
                rename_with_flags(first / names[0], first / names[1], RENAME_EXCHANGE)
            elif index < 3:
                with contextlib.suppress(FileExistsError):
                    (second / names[0]).mkdir()
            else:
                (second / names[0]).stat()

    with expect_known_failure(errno.ESTALE):
        run_in_children(call_repeatedly, zip(range(6)))


@mark_known_issue("a mount that cannot trace opens a mapped file to write its pages back")
def test_utimes_keeps_a_write_lease_on_a_mount_that_cannot_trace(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    path = cluster.mount() / "file"
    with expect_known_failure():
        assert run_in_child(lambda: get_lease_after_write_backs(path)) == fcntl.F_WRLCK


@mark_known_issue("an upgrade saves the names of streams in chunks of a fixed count", is_race=True)
def test_listings_of_a_changing_directory_stay_within_the_memory_limit_in_an_upgrade(cluster):
    check_memory_of_listings(cluster, True, result_context=expect_known_failure, replace_program=upgrade_mount)
