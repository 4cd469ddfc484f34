"""Names and attributes of directories stay exact while processes use them continuously."""

import contextlib
import errno
import multiprocessing
import os
import signal
import statistics
import time
from functools import partial
from pathlib import Path

import pytest
from harness import Cluster, wait_until
from system_calls import RENAME_EXCHANGE, expect_errno, rename_with_flags, requires_root, run_in_child, run_in_children
from test_mount_restart import crash_and_restart
from test_mount_upgrade import upgrade_mount
from test_supervisor import list_supervisors
from version_history import VersionHistory

pytestmark = [
    requires_root,
    pytest.mark.parametrize(
        "common_mount_options", [(), ("cache_directories",)], ids=["entries", "all"], indirect=True
    ),
]


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


def has_entry(path):
    """Uses only the entry of the last name, and not its attributes."""
    with contextlib.suppress(FileNotFoundError):
        os.close(os.open(path, os.O_PATH))
        return True
    return False


def exchange_directory(root, version):
    (root / f"staging/{version}").mkdir(parents=True)
    (root / f"staging/{version}/version").symlink_to(str(version))
    rename_with_flags(root / f"staging/{version}", root / "current", RENAME_EXCHANGE)


def find_first_entry(root, version):
    while not has_entry(root / f"queue/{version}"):
        version += 1
    return version


# How each case writes a version, and how it reads one.
REGISTERS = {
    "exchange": (exchange_directory, lambda root, _: int(os.readlink(root / "current/version"))),
    "rename": (lambda root, version: os.rename(root / f"queue/{version - 1}", root / str(version)), find_first_entry),
    "rmdir": (lambda root, version: os.rmdir(root / f"queue/{version - 1}"), find_first_entry),
    "mkdir": (
        lambda root, version: os.mkdir(root / f"current/{version}"),
        lambda root, _: os.stat(root / "current").st_nlink - 2,
    ),
    "utime": (
        lambda root, version: os.utime(root / "current", ns=(0, version)),
        lambda root, _: os.stat(root / "current").st_mtime_ns,
    ),
}
VERSION_COUNT = 24


def prepare_register(mounts, name):
    root = mounts[0] / name
    for version in range(VERSION_COUNT + 1):
        (root / f"queue/{version}").mkdir(parents=True)
    (root / "current").mkdir()
    exchange_directory(root, 0)
    os.utime(root / "current", ns=(0, 0))


def write_after_reads(history, mount, name):
    wait_until(history.have_all_read_latest_version)
    time.sleep(0.02)  # The readers fill the caches.
    history.write_next_version(partial(REGISTERS[name][0], mount / name))


@pytest.mark.parametrize("name", REGISTERS)
@pytest.mark.parametrize("reader_indexes", [(0, 0), (0, 1, 1)], ids=["local", "remote"])
def test_reads_of_cached_directories_are_linearizable(mounts, name, reader_indexes):
    prepare_register(mounts, name)
    history = VersionHistory([partial(REGISTERS[name][1], mounts[index] / name) for index in reader_indexes])
    with history.run_readers():
        for _ in range(VERSION_COUNT):
            write_after_reads(history, mounts[0], name)


@pytest.mark.parametrize(("name", "pauses_supervisor"), [("rename", True), ("utime", False)])
def test_a_paused_mount_serves_no_outdated_directory(cluster, mounts, name, pauses_supervisor):
    prepare_register(mounts, name)
    write_version, read_version = REGISTERS[name]
    history = VersionHistory([partial(read_version, mounts[1] / name)] * 2)
    with history.run_readers():
        time.sleep(0.2)
        with cluster.pause_mount(mounts[1]), contextlib.ExitStack() as stack:
            for supervisor in list_supervisors(cluster.mount_processes[mounts[1]]) if pauses_supervisor else []:
                os.kill(supervisor, signal.SIGSTOP)
                stack.callback(os.kill, supervisor, signal.SIGCONT)
            history.write_next_version(partial(write_version, mounts[0] / name))
            time.sleep(0.1)
        wait_until(history.have_all_read_latest_version)


@pytest.mark.parametrize("replace_program", [crash_and_restart, upgrade_mount])
def test_a_successor_serves_no_outdated_directory(mounts, replace_program):
    prepare_register(mounts, "rename")
    write_version, read_version = REGISTERS["rename"]
    history = VersionHistory([partial(read_version, mounts[1] / "rename")] * 2)

    def write_after_delay(delay):
        time.sleep(delay)
        history.write_next_version(partial(write_version, mounts[0] / "rename"))

    with history.run_readers():
        for index in range(6):
            time.sleep(0.2)
            steps = [[replace_program, mounts[1]], [write_after_delay, 0.01 * index]]
            run_in_children(lambda function, argument: function(argument) and None, steps)
            wait_until(history.have_all_read_latest_version)


def test_a_revoked_search_permission_applies_to_cached_entries(mounts):
    first, second = mounts
    (first / "parent/child").mkdir(parents=True)

    def check_access():
        for mount in (first, second, first):
            os.chmod(mount / "parent", 0o755)
            os.seteuid(1000)
            assert all(has_entry(second / "parent/child") for _ in range(30))
            os.seteuid(0)
            os.chmod(mount / "parent", 0o700)
            os.seteuid(1000)
            with expect_errno(errno.EACCES):
                has_entry(second / "parent/child")
            os.seteuid(0)

    run_in_child(check_access)


@pytest.mark.parametrize("create", [os.mkdir, os.mknod])
@pytest.mark.parametrize(
    "use_name", [os.stat, lambda path: path.rename(path.with_name("last"))], ids=["stat", "rename"]
)
def test_two_calls_on_the_old_and_the_new_name_are_not_taken_for_a_rename(mounts, create, use_name):
    first, second = mounts

    def fill_caches(name):
        for _ in range(30):
            os.stat(second / name)

    create(first / "old")
    fill_caches("old")
    (first / "old").rename(first / "new")
    run_in_child(fill_caches, ".")
    use_name(second / "new")
    assert not (second / "old").exists()


def test_exactly_one_mount_moves_each_cached_directory(mounts):
    for index in range(40):
        (mounts[0] / f"{index}/old").mkdir(parents=True)
    barrier = multiprocessing.get_context("fork").Barrier(2, timeout=60)

    def try_move(parent):
        for _ in range(10):
            os.stat(parent / "old")
        barrier.wait()
        with contextlib.suppress(FileNotFoundError):
            os.rename(parent / "old", parent / "new")
            return True
        return False

    results = run_in_children(
        lambda mount: [try_move(mount / str(index)) for index in range(40)], [[mount] for mount in mounts]
    )
    assert list(map(sum, zip(*results, strict=True))) == [1] * 40


def test_a_repeated_path_walk_sends_few_requests_for_its_directories(cluster, common_mount_options):
    mount = cluster.mount()
    path = mount / "a/b/c/d/e/f/g/file"
    path.parent.mkdir(parents=True)
    path.touch()

    def count_replies():
        text = Path(f"/proc/{cluster.mount_processes[mount].pid}/io").read_text()
        return int(text.partition("syscw:")[2].split()[0])

    def count_replies_to_stat():
        initial_count = count_replies()
        path.stat()
        return count_replies() - initial_count

    expected_count = 2 if common_mount_options else 2 + 8  # One more for the attributes of each directory.
    assert statistics.median(count_replies_to_stat() for _ in range(200)) == expected_count
