"""Calls that take the end of a file from its cached size, on a mount that does not run."""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import Cluster, wait_until
from system_calls import (
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_children,
    transfer_asynchronously,
)
from test_cached_sizes import get_cached_size
from test_mapping_races import requires_x86_64
from test_mappings import repeat_for
from test_mount_restart import crash_and_restart
from test_mount_upgrade import upgrade_mount

pytestmark = [requires_root, requires_x86_64]


def send_from(descriptor, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, 10_000), 0)


@pytest.mark.parametrize("replace_program", [None, upgrade_mount])
@in_each_kernel_mode
def test_a_read_on_a_paused_mount_sees_an_extension(cluster, mounts, replace_program):
    first, second = mounts
    (first / "file").write_bytes(b"old")
    with (
        ThreadPoolExecutor() as pool,
        open_descriptor(second / "file", os.O_RDONLY | os.O_DIRECT) as direct,
        open_descriptor(second / "file", os.O_RDONLY) as cached,
        open_descriptor(second / "copy", os.O_WRONLY | os.O_CREAT) as target,
    ):
        if replace_program:
            replace_program(second)
        assert send_from(cached, 0) == b"old"
        time.sleep(0.1)  # The releases of earlier descriptors are asynchronous.
        with cluster.pause_mount(second):
            with open(first / "file", "ab") as file:
                file.write(b" new")
            calls = [
                pool.submit(transfer_asynchronously, direct, False, bytearray(100), 3),
                pool.submit(send_from, cached, 3),
                pool.submit(os.copy_file_range, cached, target, 100, 3, 0),
                pool.submit(os.lseek, direct, 0, os.SEEK_END),
            ]
            wait(calls, timeout=0.5)
        assert [call.result() for call in calls] == [4, b" new", 4, 7]
        assert (first / "copy").read_bytes() == b" new"
        wait_until(lambda: get_cached_size(cached) == 7)


@in_each_kernel_mode
def test_pauses_change_no_answer_about_an_unchanged_file(cluster):
    mount = cluster.mount()
    for name in "abcd":
        (mount / name).write_bytes(b"data")

    def check_file(name, call, expected):
        with open_descriptor(mount / name, os.O_RDONLY) as descriptor:
            for _ in repeat_for(7):
                assert call(descriptor) == expected
                time.sleep(random.uniform(0, 0.0003))

    def append_and_truncate(_):
        with open_descriptor(mount / "d", os.O_WRONLY | os.O_APPEND) as descriptor:
            os.write(descriptor, b"x")
            position = os.lseek(descriptor, 0, os.SEEK_CUR)
            os.ftruncate(descriptor, 4)
            return position

    def pause_mount():
        for _ in range(2):
            time.sleep(0.5)
            with cluster.pause_mount(mount):
                time.sleep(2.5)

    calls = [
        (check_file, "a", lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END), 4),
        (check_file, "b", lambda descriptor: send_from(descriptor, 0), b"data"),
        (check_file, "c", lambda descriptor: os.pread(descriptor, 100, 0), b"data"),
        (check_file, "d", append_and_truncate, 5),
        (pause_mount,),
    ]
    run_in_children(lambda function, *arguments: function(*arguments), calls)


def test_a_successor_lowers_a_raised_size_to_the_present_one(cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    first, second = cluster.mount(), cluster.mount()
    names = [str(index) for index in range(20)]
    for name in names:
        (first / name).write_bytes(b"old")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(names)) as pool:
        descriptors = [stack.enter_context(open_descriptor(second / name, os.O_RDONLY)) for name in names]
        with cluster.pause_mount(second):
            for name in names:
                with open(first / name, "ab") as file:
                    file.write(b" new")
            calls = [pool.submit(send_from, descriptor, 0) for descriptor in descriptors]
            time.sleep(0.2)
            crash_and_restart(second)
        assert {call.result() for call in calls} == {b"old new"}
        wait_until(lambda: set(map(get_cached_size, descriptors)) == {7})


def test_fionread_on_a_paused_mount_gives_the_size_of_an_unchanged_file(cluster, mounts):
    first, second = mounts
    for name in ("opened", "extended", "shrunk"):
        (first / name).write_bytes(b"data")
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_RDONLY)) for path in sorted(second.iterdir())]
        os.truncate(first / "extended", 5000)
        os.truncate(first / "shrunk", 1)
        time.sleep(0.1)
        with cluster.pause_mount(second):
            time.sleep(2.5)
            sizes = list(map(get_cached_size, descriptors))
    assert sizes == [5000, 4, 1]
