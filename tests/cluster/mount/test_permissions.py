"""Permissions after another client has changed a mode, an owner or a name."""

import contextlib
import errno
import multiprocessing
import os
import shutil
import stat
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from harness import import_package, run_command
from system_calls import (
    LIBC,
    allocate_range,
    expect_errno,
    open_descriptor,
    requires_root,
    run_in_child,
    run_in_children,
    switch_user,
)
from test_mappings import repeat_for

pytestmark = requires_root

CLONE_NEWNS = 0x20000
USER, OTHER_USER, GROUP = 1000, 1001, 2000
CAPABILITIES = "security.capability"
NET_RAW_CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def create_file(path, owner, mode):
    path.write_bytes(b"data")
    os.chown(path, owner, owner)
    path.chmod(mode)


@contextlib.contextmanager
def append_continuously(path):
    context = multiprocessing.get_context("fork")
    started, stopped = context.Event(), context.Event()

    def append():
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            started.set()
            while not stopped.is_set():
                os.write(descriptor, b"x")

    process = context.Process(target=append)
    process.start()
    try:
        assert started.wait(60)
        yield
    finally:
        stopped.set()
        process.join()
    assert process.exitcode == 0


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_a_former_owner_changes_nothing_through_an_old_descriptor(mounts, create):
    first, second = mounts
    calls = [
        lambda descriptor: os.fchmod(descriptor, 0o4777),
        lambda descriptor: os.fchown(descriptor, USER, USER),
        lambda descriptor: os.utime(descriptor, ns=(1, 1)),
        lambda descriptor: os.setxattr(descriptor, "user.name", b"value"),
    ]

    def call_after_chown(name, call):
        create(first / name, 0o755)
        os.chown(first / name, USER, USER)
        with open_descriptor(second / name, os.O_RDONLY) as descriptor:
            os.chown(first / name, 0, 0)
            expected = (first / name).stat()
            switch_user(USER, USER)
            with pytest.raises(PermissionError):
                call(descriptor)
        assert (first / name).stat() == expected

    for index, call in enumerate(calls):
        run_in_child(call_after_chown, str(index), call)


def test_root_without_capabilities_cannot_change_a_file_that_it_has_given_away(mounts):
    first, second = mounts
    create_file(first / "file", 0, 0o644)
    with open(second / "file") as file:
        os.chown(first / "file", USER, USER)
        script = f"import os; os.fchmod({file.fileno()}, 0o4777)"
        command = ["setpriv", "--bounding-set=-all", sys.executable, "-c", script]
        assert "PermissionError" in run_command(*command, pass_fds=[file.fileno()], check=False).stderr
    assert stat.S_IMODE((first / "file").stat().st_mode) == 0o644


def test_a_change_of_the_mode_applies_on_a_mount_that_keeps_writing(mounts):
    first, second = mounts
    create_file(first / "log", 0, 0o666)
    os.setxattr(first / "log", "user.name", b"value")

    def check_calls(is_permitted):
        switch_user(USER, USER)
        assert os.access(second / "log", os.W_OK, effective_ids=True) == is_permitted
        for call in (lambda path: open(path, "r+b").close(), lambda path: os.getxattr(path, "user.name")):
            with contextlib.nullcontext() if is_permitted else expect_errno(errno.EACCES):
                call(second / "log")
        if not is_permitted:
            with expect_errno(errno.EACCES):
                os.truncate(second / "log", 0)

    with append_continuously(second / "log"):
        for mode in (0o600, 0o666) * 5:
            (first / "log").chmod(mode)
            run_in_child(check_calls, mode == 0o666)


def test_groups_and_capabilities_count_after_a_change_by_another_mount(mounts):
    first, second = mounts

    def run_as_user(*options, command):
        user_options = [f"--reuid={USER}", f"--regid={USER}", *options]
        return run_command("setpriv", *user_options, *command, check=False).returncode

    # A directory, because the mount cannot tell afterwards which of its modes the kernel has.
    (first / "directory").mkdir()
    shutil.copy(shutil.which("true"), first / "directory/program")
    (first / "directory/program").chmod(0o711)
    with open_descriptor(second / "directory", os.O_RDONLY):
        os.chown(first / "directory", 0, GROUP)
        (first / "directory").chmod(0o750)
        listing = ["ls", second / "directory"]
        assert run_as_user("--clear-groups", command=listing) != 0
        assert run_as_user(f"--groups={GROUP}", command=listing) == 0
        capability = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        assert run_as_user("--clear-groups", *capability, command=listing) == 0
        assert run_as_user("--clear-groups", *capability, command=["touch", second / "directory/new"]) != 0
        assert run_as_user(f"--groups={GROUP}", command=["env", second / "directory/program"]) == 0


class MountCalls:
    def __init__(self, mount):
        self.mount = mount

    def create(self, name):
        os.close(os.open(self.mount / name, os.O_CREAT | os.O_EXCL | os.O_WRONLY))

    def __getattr__(self, function):
        return lambda *names: getattr(os, function)(*(self.mount / name for name in names))


class LibraryCalls:
    def __init__(self, config):
        self.client = import_package().Client(config)

    def create(self, name):
        self.client.open(name, "xb").close()

    def __getattr__(self, function):
        return getattr(self.client, function)


@pytest.mark.parametrize("uses_library", [False, True])
def test_nobody_removes_or_replaces_the_new_file_of_another_user_in_a_sticky_directory(cluster, mounts, uses_library):
    mounts[0].chmod(0o1777)
    finished = multiprocessing.get_context("fork").Event()

    def keep_own_file(calls):
        created_count = 0
        while created_count < 100:
            with contextlib.suppress(FileExistsError):
                calls.create("name")
                created_count += 1
                assert calls.stat("name").st_uid == USER
                calls.unlink("name")

    def take_name(calls):
        while not finished.is_set():
            with contextlib.suppress(FileExistsError):
                calls.create("own")
            with contextlib.suppress(PermissionError):
                calls.rename("own", "name")
            with contextlib.suppress(PermissionError, FileNotFoundError):
                calls.unlink("name")

    def run_user(user, mount, config, function):
        switch_user(user, user)
        try:
            function(LibraryCalls(config) if uses_library else MountCalls(mount))
        finally:
            finished.set()

    users = zip((USER, OTHER_USER), mounts, (keep_own_file, take_name), strict=True)
    run_in_children(run_user, [(user, mount, cluster.copy_client_config(user), run) for user, mount, run in users])


def test_a_chmod_that_races_with_a_chown_makes_no_set_user_id_file_of_root(cluster):
    mount = cluster.mount()
    names = [f"file-{index}" for index in range(30)]
    for name in names:
        create_file(mount / name, USER, 0o644)
    barrier = multiprocessing.get_context("fork").Barrier(2, timeout=120)

    def change_files(user, config):
        switch_user(user, user)
        with import_package().Client(config) as client:
            for name in names:
                barrier.wait()
                if user == 0:
                    client.chown(name, 0, 0)
                with contextlib.suppress(PermissionError):
                    while user != 0:
                        client.chmod(name, 0o4777)

    run_in_children(change_files, [(0, cluster.config), (USER, cluster.copy_client_config(USER))])
    assert [name for name in names if (mount / name).stat().st_mode & stat.S_ISUID] == []


def test_a_change_of_the_contents_or_the_owner_removes_the_capabilities(cluster, mounts):
    first, second = mounts
    create_file(first / "program", 0, 0o755)
    os.setxattr(first / "program", "user.name", b"value")
    with (
        import_package().Client(cluster.config) as client,
        client.open_raw("program", os.O_WRONLY) as file,
        open_descriptor(first / "program", os.O_WRONLY) as descriptor,
    ):
        changes = [
            lambda: os.write(descriptor, b"x"),
            lambda: allocate_range(descriptor, 0, 0, 100),
            lambda: file.write(b"x"),
            lambda: client.truncate("program", 1),
            lambda: client.open("program", "wb").close(),
            lambda: client.chown("program", 0, 0),
        ]
        for change in changes:
            for mount in (first, second):
                change()  # The writer then has its lease.
                os.setxattr(mount / "program", CAPABILITIES, NET_RAW_CAPABILITY)
                assert os.getxattr(second / "program", CAPABILITIES) == NET_RAW_CAPABILITY
                change()
                assert os.listxattr(second / "program") == ["user.name"]


def test_a_truncation_succeeds_while_another_mount_removes_the_capabilities(mounts):
    (mounts[0] / "program").touch()

    def call_repeatedly(mount, is_truncating):
        with open_descriptor(mount / "program", os.O_WRONLY) as descriptor:
            for _ in repeat_for(3):
                if is_truncating:
                    os.ftruncate(descriptor, 100)
                else:
                    os.setxattr(descriptor, CAPABILITIES, NET_RAW_CAPABILITY)
                    os.pwrite(descriptor, b"x", 0)

    run_in_children(call_repeatedly, zip(mounts, (True, False), strict=True))
    with expect_errno(errno.ENODATA):
        os.removexattr(mounts[0] / "program", CAPABILITIES)


def test_an_attribute_name_needs_a_known_namespace_and_a_suffix(cluster):
    mount = cluster.mount()
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(mount, "other.name", b"value")
    with expect_errno(errno.EINVAL):
        os.setxattr(mount, "user.", b"value")
    with import_package().Client(cluster.config) as client, expect_errno(errno.EINVAL):
        client.setxattr("/", "user.", b"value")


def test_an_owner_reaches_its_directory_through_an_overlay_after_a_chmod_on_another_mount(cluster, mounts):
    first, second = mounts
    merged = cluster.directory / "merged"
    for directory in (first / "image/home", first / "empty", merged):
        directory.mkdir(parents=True)
    (first / "image/home/file").touch()
    os.chown(first / "image/home", USER, USER)
    (second / "image/home").chmod(0o700)

    def list_as_owner():
        switch_user(USER, USER)
        return os.listdir(merged / "home")

    run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={first}/image:{first}/empty", merged)
    try:
        assert run_in_child(list_as_owner) == ["file"]
    finally:
        run_command("umount", merged)


def test_an_owner_reaches_its_directory_through_a_rootless_overlay_after_a_chmod_on_another_mount(cluster, mounts):
    first, second = mounts
    creator_id, owner_id = 1000, 100_001  # They are 0 and 1 in the namespace.
    merged = cluster.directory / "merged"
    for directory in (first / "image/home", first / "empty", merged):
        directory.mkdir(parents=True)
    (first / "image/home/file").touch()
    os.chown(first / "image/home", owner_id, owner_id)
    (second / "image/home").chmod(0o700)
    script = (
        f"echo; read; mount -t overlay overlay -o lowerdir={first}/image:{first}/empty,userxattr {merged};"
        f"setpriv --reuid=1 --regid=1 --clear-groups stat {merged}/home/file"
    )
    command = ["unshare", "--user", "--mount", "bash", "-ec", script]
    with subprocess.Popen(
        command, cwd="/", user=creator_id, group=creator_id, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as container:
        container.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{container.pid}/{name}").write_text(f"0 {creator_id} 1\n1 {owner_id} 1\n")
        container.communicate(b"\n")
    assert container.returncode == 0


@pytest.mark.parametrize("is_protected", [False, True])
def test_the_library_follows_the_symlink_protection_of_its_host(cluster, tmp_path, is_protected):
    mount = cluster.mount()
    (mount / "file").touch()
    for name, mode in ("sticky", 0o1777), ("plain", 0o777):
        (mount / name).mkdir()
        (mount / name).chmod(mode)
        for link_name, target, owner in ("own", "../file", 0), ("other", "../file", USER), ("parent", "..", USER):
            (mount / name / link_name).symlink_to(target)
            os.lchown(mount / name / link_name, owner, owner)
    (tmp_path / "setting").write_text(f"{is_protected:d}\n")

    def open_links():
        assert LIBC.unshare(CLONE_NEWNS) == 0
        run_command("mount", "--make-rprivate", "/")
        run_command("mount", "--bind", tmp_path / "setting", "/proc/sys/fs/protected_symlinks")
        with import_package().Client(cluster.config) as client:
            for path in "/sticky/own", "/plain/other", "/sticky/parent/file":
                client.open(path, "wb").close()
            assert client.lstat("/sticky/other").st_uid == USER
            with expect_errno(errno.EACCES) if is_protected else contextlib.nullcontext():
                client.open("/sticky/other", "wb").close()

    run_in_child(open_links)
