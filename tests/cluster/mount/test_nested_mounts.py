"""File systems that are mounted inside a directory which another client moves."""

import contextlib
import errno
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, run_command
from system_calls import (
    AT_FDCWD,
    CLONE_NEWNS,
    LIBC,
    RENAME_EXCHANGE,
    expect_errno,
    forbid_system_call,
    open_descriptor,
    rename_with_flags,
    requires_root,
    run_in_child,
)
from test_cached_names import mount_twice
from test_mapping_races import repeat_in_child
from test_mount_restart import crash_and_restart, kill_mount
from test_mount_upgrade import upgrade_mount
from test_supervisor import list_supervisors
from worker import PINNED_PROCESSOR

pytestmark = [requires_root, pytest.mark.usefixtures("private_mount_namespace")]

SYS_LISTMOUNT = 458


def list_mount_points(mount):
    paths = run_command("findmnt", "--list", "--noheadings", "--output=TARGET").stdout.splitlines()
    return sorted(path.removeprefix(f"{mount}/") for path in paths if path.startswith(f"{mount}/"))


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


@pytest.fixture
def mount_volume(mounts):
    """Returns a function that mounts a tmpfs inside the second mount. Its file `origin` has its first path."""

    def mount(path):
        (mounts[0] / path).mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", mounts[1] / path)
        (mounts[1] / path / "origin").write_text(path)

    yield mount
    for path in list_mount_points(mounts[1]):
        run_command("umount", mounts[1] / path)


@pytest.mark.parametrize(
    ("source", "target", "mount_point"),
    [
        ("old job", "new", "new/volume"),
        ("old job", "archive/new", "archive/new/volume"),
        ("old job/volume", "archive/new", "archive/new"),
    ],
)
def test_a_nested_mount_follows_a_rename_by_another_mount(mounts, mount_volume, source, target, mount_point):
    first, second = mounts
    mount_volume("old job/volume")
    (first / "archive").mkdir()
    (first / source).rename(first / target)
    assert not (second / source).exists()
    assert list_mount_points(second) == [mount_point]
    assert (second / mount_point).is_mount()


def test_a_nested_mount_follows_a_rename_after_a_restart(mounts, mount_volume):
    first, second = mounts
    mount_volume("old/volume")
    crash_and_restart(second)
    time.sleep(2)  # The successor looks up the mount point in the background.
    (first / "old").rename(first / "new")
    assert not (second / "old").exists()
    assert list_mount_points(second) == ["new/volume"]


def test_a_nested_mount_follows_a_rename_during_a_restart(cluster, mounts, mount_volume):
    first, second = mounts
    mount_volume("old/volume")
    (supervisor,) = list_supervisors(cluster.mount_processes[second])
    os.kill(supervisor, signal.SIGSTOP)
    try:
        kill_mount(second)
        (first / "old").rename(first / "new")
    finally:
        os.kill(supervisor, signal.SIGCONT)
    with contextlib.suppress(InterruptedError):
        assert not (second / "old").exists()
    assert not (second / "old").exists()
    assert list_mount_points(second) == ["new/volume"]


def test_nested_mounts_follow_an_exchange_by_another_mount(mounts, mount_volume):
    first, second = mounts
    mount_volume("a/volume")
    mount_volume("b/volume")
    rename_with_flags(first / "a", first / "b", RENAME_EXCHANGE)
    assert [(second / name / "volume/origin").read_text() for name in "ab"] == ["b/volume", "a/volume"]


def test_a_nested_mount_follows_renames_of_two_directories_above_it(mounts, mount_volume):
    first, second = mounts
    mount_volume("a/b/volume")
    (first / "a/b").rename(first / "b")
    (first / "a").rename(first / "b/a")
    assert os.listdir(second / "b/a") == []
    assert not (second / "a").exists()
    assert not (second / "b/a/b").exists()
    assert list_mount_points(second) == ["b/volume"]


def test_a_nested_mount_ends_when_another_mount_removes_its_mount_point(mounts, mount_volume):
    first, second = mounts
    mount_volume("volume")
    (first / "volume").rmdir()
    assert not (second / "volume").exists()
    assert list_mount_points(second) == []


def test_a_nested_mount_survives_lookups_during_renames(mounts, mount_volume):
    first, second = mounts
    mount_volume("a/job/volume")
    (first / "b").mkdir()
    names = ["a/job", "b/job", "b/other"]

    def create_files():
        for name in names:
            with contextlib.suppress(OSError):
                (second / name / "volume/file").touch()

    with repeat_in_child(create_files), repeat_in_child(create_files), repeat_in_child(create_files):
        for index in range(60):
            (first / names[index % 3]).rename(first / names[(index + 1) % 3])
            create_files()
    assert (second / "a/job/volume").is_mount()
    assert os.listdir(first / "a/job/volume") == []


@pytest.mark.parametrize("can_trace", [True, False])
def test_a_mount_in_another_namespace_follows_a_rename_by_another_mount(cluster, tmp_path, can_trace):
    second, first = mount_twice(cluster, can_trace)
    (first / "data/old/volume").mkdir(parents=True)
    script = 'mount --bind "$0" "$1" && cd "$1" && mount -t tmpfs tmpfs old/volume && echo && read line'
    command = ["unshare", "--mount", "sh", "-c", f"{script} && mountpoint -q new/volume", second / "data", tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        assert container.stdout.readline() == b"\n"
        (first / "data/old").rename(first / "data/new")
        with contextlib.suppress(InterruptedError):
            assert not (second / "data/old").exists()
        assert not (second / "data/old").exists()
        container.communicate(b"\n")
    assert container.returncode == 0


@pytest.fixture(params=["listmount", "no_listmount"])
def mounts_by_interface(request, cluster):
    """Like `mounts`. Without listmount(2), the second one finds namespaces as before Linux 6.12."""
    with ThreadPoolExecutor(1) as thread:
        if request.param == "no_listmount":
            thread.submit(forbid_system_call, SYS_LISTMOUNT).result()
        return cluster.mount(), thread.submit(cluster.mount).result()


def rename_and_look_up_old_name(mounts):
    (mounts[0] / "old").rename(mounts[0] / "new")
    with contextlib.suppress(InterruptedError):
        assert not (mounts[1] / "old").exists()
    assert not (mounts[1] / "old").exists()


@pytest.mark.parametrize(
    ("pin_command", "namespace_path"),
    [("true", "namespace"), ("exec 3<namespace; umount --lazy namespace", "/proc/self/fd/3")],
    ids=["bind_mount", "descriptor"],
)
def test_a_mount_in_a_namespace_without_a_process_follows_a_rename(
    mounts_by_interface, tmp_path, pin_command, namespace_path
):
    first, second = mounts_by_interface
    (first / "old/volume").mkdir(parents=True)
    (tmp_path / "namespace").touch()
    script = f"""unshare --mount=namespace mount -t tmpfs tmpfs "$0/old/volume"
        {pin_command}
        echo
        read line
        nsenter --mount={namespace_path} touch "$0/new/volume/file"
    """
    # A namespace can pin only one with a greater id, and recent kernels order the ids only on each processor.
    command = ["taskset", "-c", str(PINNED_PROCESSOR), "unshare", "--mount", "sh", "-ec", script, second]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=tmp_path) as holder:
        assert holder.stdout.readline() == b"\n"
        rename_and_look_up_old_name(mounts_by_interface)
        holder.communicate(b"\n")
    assert holder.returncode == 0
    assert os.listdir(first / "new/volume") == []


def test_a_mount_in_the_namespace_of_one_thread_follows_a_rename(mounts_by_interface):
    first, second = mounts_by_interface
    (first / "old/volume").mkdir(parents=True)
    with ThreadPoolExecutor(1) as thread:
        assert thread.submit(LIBC.unshare, CLONE_NEWNS).result() == 0
        thread.submit(run_command, "mount", "--make-rprivate", "/").result()
        thread.submit(run_command, "mount", "-t", "tmpfs", "tmpfs", second / "old/volume").result()
        rename_and_look_up_old_name(mounts_by_interface)
        thread.submit((second / "new/volume/file").touch).result()
    assert os.listdir(first / "new/volume") == []


@pytest.fixture
def covered_file(mounts, mount_volume, tmp_path):
    """A file of the second mount, on which a local file is mounted."""
    (tmp_path / "local").write_text("local")
    (mounts[0] / "file").write_text("shared")
    run_command("mount", "--bind", tmp_path / "local", mounts[1] / "file")
    return mounts[1] / "file"


@pytest.mark.parametrize("replace_program", [None, crash_and_restart, upgrade_mount])
def test_a_mount_on_a_file_survives_a_rename_by_another_mount(mounts, covered_file, replace_program):
    first, second = mounts
    (first / "file").rename(first / "renamed")
    if replace_program:
        replace_program(second)
    with expect_errno(errno.ENOMEM):
        covered_file.write_text("lost")
    (first / "file").touch()
    with expect_errno(errno.ENOMEM):
        covered_file.write_text("lost")
    (first / "renamed").rename(first / "file")
    assert covered_file.read_text() == "local"
    (first / "file").rename(first / "renamed")
    run_command("umount", covered_file)
    assert not covered_file.exists()


def test_a_mount_on_a_file_ends_when_another_mount_removes_the_file(mounts, covered_file):
    (mounts[0] / "file").unlink()
    assert not covered_file.exists()
    assert list_mount_points(mounts[1]) == []


def test_a_mount_on_a_file_in_another_namespace_survives_a_rename(mounts):
    first, second = mounts
    (second / "file").touch()
    script = 'mount --bind /dev/null "$0" && echo && read line && test -c "$0"'
    command = ["unshare", "--mount", "sh", "-c", script, second / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        assert container.stdout.readline() == b"\n"
        (first / "file").rename(first / "renamed")
        with expect_errno(errno.ENOMEM):
            (second / "file").stat()
        (first / "renamed").rename(first / "file")
        container.communicate(b"\n")
    assert container.returncode == 0


def send_detached_tree(mount, sender):
    """Sends a copy of `mount` that is in no namespace, and has a tmpfs on old/nested."""
    open_tree, open_tree_clone, at_recursive = 428, 1, 0x8000
    assert LIBC.unshare(CLONE_NEWNS) == 0
    run_command("mount", "-t", "tmpfs", "none", mount / "old/nested")
    socket.send_fds(sender, [b"x"], [LIBC.syscall(open_tree, AT_FDCWD, bytes(mount), open_tree_clone | at_recursive)])


@pytest.mark.parametrize("looked_up_name", ["old", "archive/new"])
def test_a_nested_mount_in_a_detached_tree_follows_remote_renames(mounts, looked_up_name):
    first, second = mounts
    (first / "old/nested").mkdir(parents=True)
    (first / "archive").mkdir()
    receiver, sender = socket.socketpair()
    with receiver, sender:
        run_in_child(lambda: send_detached_tree(first, sender))
        [tree] = socket.recv_fds(receiver, 1, 1)[1]
    try:
        for index, (source, target) in enumerate([("old", "archive/new"), ("archive/new", "old")] * 2):
            (second / source).rename(second / target)
            os.path.exists(first / looked_up_name)
            assert not (first / source).exists()
            os.mknod(f"{target}/nested/{index}", dir_fd=tree)
            assert os.listdir(second / target / "nested") == []
    finally:
        os.close(tree)


def test_a_lazily_unmounted_bind_mount_fails_no_lookup(mounts, tmp_path):
    first, second = mounts
    (second / "current").mkdir()
    run_command("mount", "--bind", second, tmp_path)
    with open_descriptor(tmp_path, os.O_RDONLY):
        run_command("umount", "--lazy", tmp_path)
        (first / "current").rename(first / "old")
        (first / "current").mkdir()
        assert LIBC.access(bytes(second / "current"), os.F_OK) == 0
