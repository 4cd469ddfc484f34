"""Squashed root has the rights of user 65534, and the servers protect root's files."""

import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import stat
import threading
import time

import pytest
from harness import run_command, run_dcfs, wait_until
from system_calls import LIBC, expect_errno, open_descriptor, run_in_child, switch_user
from teams import mount_as_team

NOBODY = 65534
USER = 1000


@pytest.fixture
def volume(cluster):
    """The volume on a mount that trusts root."""
    cluster.run_client_command("volume create", "own")
    path = cluster.mount() / "own"
    path.chmod(0o777)
    return path


def mount_squashed(cluster):
    return mount_as_team(cluster, "team", "--volume", "own:rw", "--squash-root")


def create_file(path, mode, user_id=0):
    path.write_bytes(b"contents")
    os.chown(path, user_id, user_id)
    path.chmod(mode)


def run_as_user(user_id, group_id, function):
    def run_function():
        switch_user(user_id, group_id)
        return function()

    return run_in_child(run_function)


@pytest.mark.parametrize("user_id", [0, NOBODY])
def test_a_change_of_the_ownership_loses_no_accepted_write(cluster, volume, user_id):
    path = volume / "log"
    create_file(path, 0o666 if user_id == 0 else 0o644, user_id)
    mount, _ = mount_squashed(cluster)
    descriptor = os.open(mount / "own/log", os.O_WRONLY | os.O_APPEND)
    accepted_size = len(b"contents") + os.write(descriptor, b"first")
    timer = threading.Timer(0.3, lambda: path.chmod(0o644) if user_id == 0 else os.chown(path, 0, 0))
    timer.start()
    try:
        with expect_errno(errno.EACCES):
            while True:
                accepted_size += os.write(descriptor, b"r" * 100)
    finally:
        timer.join()
        os.close(descriptor)
    assert path.stat().st_size == accepted_size


def test_a_refused_punch_lets_no_store_pass_that_the_shard_would_refuse(cluster, volume):
    path = volume / "file"
    create_file(path, 0o666)
    mount, _ = mount_squashed(cluster)
    is_stored = False
    with (
        contextlib.suppress(OSError),
        open(mount / "own/file", "r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
    ):
        path.chmod(0o644)
        keep_size_and_punch_hole = 3
        assert LIBC.fallocate(file.fileno(), keep_size_and_punch_hole, ctypes.c_long(0), ctypes.c_long(1)) == -1
        zeros.readinto(mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
        is_stored = True
    assert (is_stored, path.read_bytes()) == (False, b"contents")


def test_group_0_cannot_read_a_small_file_of_root_after_another(cluster, volume):
    create_file(volume / "public", 0o644)
    create_file(volume / "private", 0o640)
    (volume / "private").read_bytes()
    mount, _ = mount_squashed(cluster)
    time.sleep(2)  # A lookup has no extent while the writer keeps its lease.
    with expect_errno(errno.EACCES):
        run_as_user(USER, 0, lambda: [(mount / "own" / name).read_bytes() for name in ("public", "private")])


def test_a_write_clears_the_set_user_id_bit(cluster, volume):
    create_file(volume / "program", 0o4777)
    with open(mount_squashed(cluster)[0] / "own/program", "r+b") as file:
        file.write(b"replaced")
    assert stat.S_IMODE((volume / "program").stat().st_mode) == 0o777


@pytest.mark.parametrize("user_id", [0, USER])
def test_protected_attributes_and_links_need_privileges(cluster, volume, user_id):
    create_file(volume / "file", 0o600, user_id)
    names = ("trusted.key", "security.label")
    for name in names:
        os.setxattr(volume / "file", name, b"value")
    path = mount_squashed(cluster)[0] / "own/file"
    with expect_errno(errno.ENODATA):
        os.getxattr(path, "trusted.key")
    for name in names:
        with expect_errno(errno.EPERM):
            os.removexattr(path, name)
    assert os.getxattr(path, "security.label") == b"value"

    def create_link():
        return LIBC.link(bytes(path), bytes(path.with_name(f"link-{os.geteuid()}")))

    assert create_link() == run_as_user(NOBODY, NOBODY, create_link)


@pytest.mark.parametrize("initial_mode", [0o700, 0o755])
def test_the_walks_of_a_user_do_not_open_its_directory_to_root(cluster, volume, initial_mode):
    (volume / "home/data").mkdir(parents=True)
    create_file(volume / "home/data/file", 0o644, USER)
    os.chown(volume / "home", USER, USER)
    (volume / "home").chmod(initial_mode)
    home = mount_squashed(cluster)[0] / "own/home"

    def read_after_owner():
        for _ in range(200):
            (home / "data/file").read_bytes()
        if initial_mode != 0o700:
            home.chmod(0o700)
        switch_user(0, 0)
        (home / "data/file").read_bytes()

    for _ in range(5):
        (volume / "home").chmod(initial_mode)
        with expect_errno(errno.EACCES):
            run_as_user(USER, USER, read_after_owner)


def test_access_and_chdir_give_squashed_root_the_answers_of_nobody(cluster, volume):
    for mode in (0o600, 0o644, 0o666, 0o700, 0o711, 0o755, 0o777):
        (volume / f"directory-{mode:o}").mkdir()
        create_file(volume / f"directory-{mode:o}/file", 0o666)
        (volume / f"directory-{mode:o}").chmod(mode)
        create_file(volume / f"file-{mode:o}", mode)
        (volume / f"link-{mode:o}").symlink_to(f"file-{mode:o}")
    names = [str(path.relative_to(volume)) for path in (volume, *volume.rglob("*"))]
    names += [f"directory-{mode}/{name}" for mode in (700, 755) for name in (".", "..")]
    root = mount_squashed(cluster)[0] / "own"

    def list_answers():
        answers = {}
        with open_descriptor(root, os.O_RDONLY) as directory:
            for name, access in itertools.product(names, (os.F_OK, os.R_OK, os.W_OK, os.X_OK)):
                os.fchdir(directory)
                answers[name, access] = [
                    os.access(f"{root}/{name}", access),
                    os.access(f"/proc/self/fd/{directory}/{name}", access),
                    os.access(name, access, effective_ids=True),
                    os.access(name, access, dir_fd=directory, follow_symlinks=False),
                    LIBC.chdir(name.encode()),
                ]
        return answers

    assert run_in_child(list_answers) == run_as_user(NOBODY, NOBODY, list_answers)


@pytest.mark.parametrize("common_mount_options", [(), ("cache_directories",)], indirect=True)
def test_root_cannot_follow_a_directory_into_a_private_one(cluster, volume):
    (volume / "private").mkdir(0o700)
    (volume / "data").mkdir()
    create_file(volume / "data/file", 0o644)
    for name in ("private", "data"):
        os.chown(volume / name, USER, USER)
    root = mount_squashed(cluster)[0] / "own"

    def stat_after_move():
        os.seteuid(USER)
        for _ in range(200):
            (root / "data/file").stat()
        (root / "data").rename(root / "private/data")
        os.seteuid(0)
        (root / "private/data/file").stat()

    for _ in range(5):
        with expect_errno(errno.EACCES):
            run_in_child(stat_after_move)
        run_as_user(USER, USER, lambda: (root / "private/data").rename(root / "data"))


def test_a_nested_mount_follows_its_directory_below_a_private_one(private_mount_namespace, cluster, volume):
    (volume / "home/job/scratch").mkdir(parents=True)
    os.chown(volume / "home", USER, USER)
    home = mount_squashed(cluster)[0] / "own/home"
    run_command("mount", "-t", "tmpfs", "none", home / "job/scratch")
    (volume / "home").chmod(0o700)
    (volume / "home/job").rename(volume / "home/finished")

    def is_absent():
        try:
            os.stat(home / "job")
        except OSError as error:
            return error.errno == errno.ENOENT
        return False

    wait_until(lambda: run_as_user(USER, USER, is_absent), timeout=20)


def test_a_mount_of_a_private_directory_is_upgraded(cluster, volume):
    os.chown(volume, USER, USER)
    volume.chmod(0o770)
    create_file(volume / "file", 0o644, USER)
    cluster.mount_options.append("subdir=/own")
    mount, _ = mount_squashed(cluster)
    run_dcfs("mount", "--upgrade", mount)
    assert run_as_user(USER, USER, (mount / "file").read_bytes) == b"contents"
    with expect_errno(errno.EACCES):
        os.listdir(mount)


def test_a_user_with_group_0_moves_a_file_to_the_trash(cluster, volume):
    create_file(volume / "file", 0o644, USER)
    _, config = mount_squashed(cluster)
    for path in (config.parent, *config.parent.iterdir()):
        os.chown(path, USER, 0)
    # The capability lets the user execute a program below a private directory.
    capability_flags = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    prefix = ["setpriv", f"--reuid={USER}", "--regid=0", "--clear-groups", *capability_flags]
    run_command(*prefix, *cluster.client_command, "trash", "add", "--config", config, "/own/file")
    assert not (volume / "file").exists()
