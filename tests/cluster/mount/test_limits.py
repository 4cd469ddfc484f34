"""The stated limits give the proper errno, and a cluster belongs to the user who creates it."""

import contextlib
import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import DCFS, KIB, MIB, import_package, make_data, run_command
from system_calls import KERNEL_VERSION, NOBODY, expect_errno, open_descriptor, requires_root, run_in_children
from test_library_memory import limit_client_memory, read_memory_size
from test_security import get_resident_bytes

MAX_FILE_SIZE = 1 << 62


def test_limits_give_the_proper_errno(cluster):
    mount = cluster.mount()
    file = mount / ("n" * 255)
    with open_descriptor(file, os.O_CREAT | os.O_RDWR) as descriptor:
        assert os.pwrite(descriptor, b"x", MAX_FILE_SIZE - 1) == 1
        os.fsync(descriptor)
        assert os.pread(descriptor, 10, MAX_FILE_SIZE - 2) == b"\0x"
        with expect_errno(errno.EFBIG):
            os.pwrite(descriptor, b"x", MAX_FILE_SIZE)
        with expect_errno(errno.EFBIG):
            os.ftruncate(descriptor, MAX_FILE_SIZE + 1)
        with expect_errno(errno.EFBIG):
            os.posix_fallocate(descriptor, MAX_FILE_SIZE, 1)
    for create in (os.mkdir, os.mknod, file.rename, lambda path: os.link(file, path)):
        with expect_errno(errno.ENAMETOOLONG):
            create(mount / ("n" * 256))

    os.symlink("t" * 4095, mount / "symlink")
    assert os.readlink(mount / "symlink") == "t" * 4095
    with expect_errno(errno.ENAMETOOLONG):
        os.symlink("t" * 4096, mount / "other")

    names = [f"user.{index:0250}" for index in range(256)]
    for name in names:
        os.setxattr(file, name, b"")
    assert os.listxattr(file) == names
    os.setxattr(file, names[0], bytes(64 * KIB))
    assert os.getxattr(file, names[0]) == bytes(64 * KIB)
    for error_number, name, size in [
        (errno.ENOSPC, "user.excess", 0),
        (errno.E2BIG, names[0], 64 * KIB + 1),
        (errno.ERANGE, names[0] + "x", 0),
    ]:
        with expect_errno(error_number):
            os.setxattr(file, name, bytes(size))


def test_library_gives_the_same_errno_without_the_checks_of_the_kernel(cluster):
    with import_package().Client(cluster.config) as client, client.open_raw("/file", os.O_CREAT | os.O_RDWR) as file:
        assert file.pwrite(b"x", MAX_FILE_SIZE - 1) == 1
        client.mkdir("n" * 255)
        client.symlink("t" * 4095, "/symlink")
        client.setxattr("/file", "user." + "n" * 250, bytes(64 * KIB))
        for error_number, function, *arguments in [
            (errno.EFBIG, file.pwrite, b"x", MAX_FILE_SIZE),
            (errno.EFBIG, file.truncate, MAX_FILE_SIZE + 1),
            (errno.ENAMETOOLONG, client.mkdir, "n" * 256),
            (errno.ENAMETOOLONG, client.stat, "n" * 256),
            (errno.ENAMETOOLONG, client.symlink, "t" * 4096, "/other"),
            (errno.ERANGE, client.setxattr, "/file", "user." + "n" * 251, b""),
            (errno.E2BIG, client.setxattr, "/file", "user.name", bytes(64 * KIB + 1)),
            # These two would exceed the size of a message.
            (errno.ENAMETOOLONG, client.symlink, "t" * (17 * MIB), "/other"),
            (errno.E2BIG, client.setxattr, "/file", "user.name", bytes(17 * MIB)),
        ]:
            with expect_errno(error_number):
                function(*arguments)


@requires_root
def test_root_directory_belongs_to_the_user_who_creates_the_cluster(prepare_cluster):
    cluster = prepare_cluster()
    shutil.chown(cluster.directory, NOBODY, NOBODY)
    # The build directory may be closed to other users.
    program = shutil.copy(DCFS, prepare_cluster("/tmp").directory)
    shape = ["--servers", 6, "--drives", 1, "--drive-size", "64MiB", "--base-port", cluster.base_port]
    run_command(program, "cluster", "up", "--dir", cluster.directory, *shape, user=NOBODY, group=NOBODY)
    mount = cluster.mount()
    assert (mount.stat().st_uid, mount.stat().st_gid) == (NOBODY, NOBODY)
    run_command("sh", "-c", "mkdir directory && echo text > directory/file", user=NOBODY, group=NOBODY, cwd=mount)


def mount_with_small_memory(cluster):
    """Returns the mount point, and a function that tells whether the mount has stayed within its promise."""
    cluster.config.write_text(f'{cluster.config.read_text()}memory_limit = "64MiB"\n')
    mount = cluster.mount()
    return mount, lambda: get_resident_bytes(cluster.mount_processes[mount].pid, "VmHWM") <= 128 * MIB


def test_a_fragmented_read_stays_within_the_memory_limit(cluster):
    with import_package().Client(cluster.config) as client, client.open_raw("/file", os.O_WRONLY | os.O_CREAT) as file:
        for row in range(100_000):
            file.pwrite(b"data", row * 8)
    mount, is_within_limit = mount_with_small_memory(cluster)
    assert (mount / "file").read_bytes().count(b"data") == 100_000
    assert is_within_limit()


@contextlib.contextmanager
def run_writers(directory, writer_count, duration):
    """Each writer appends to its own file in `directory` until the block ends, for at most `duration` seconds."""
    data, deadline = make_data(MIB, 1), time.monotonic() + duration

    def write_file(index):
        with open_descriptor(directory / f"file-{index}", os.O_CREAT | os.O_WRONLY) as descriptor:
            while time.monotonic() < deadline:
                os.write(descriptor, data)

    with ThreadPoolExecutor(writer_count) as pool:
        writers = [pool.submit(write_file, index) for index in range(writer_count)]
        try:
            yield writers
        finally:
            deadline = 0
    for writer in writers:
        writer.result()


def create_slow_cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "2MiB")
    cluster.config.write_text(f'{cluster.config.read_text()}memory_limit = "64MiB"\n')
    return cluster


def test_many_writers_keep_a_mount_within_its_memory_limit(prepare_cluster):
    cluster = create_slow_cluster(prepare_cluster)
    mount = cluster.mount()
    with run_writers(mount, 128, duration=5) as writers:
        wait(writers)
    assert get_resident_bytes(cluster.mount_processes[mount].pid, "VmHWM") < (64 + 24) * MIB


@requires_root
def test_a_mount_that_can_start_no_thread_follows_another_mount(cluster):
    first, stack_size = cluster.mount(), 512 * MIB
    cluster.client_command = ["prlimit", f"--stack={stack_size}", *cluster.client_command]
    second = cluster.mount()
    # Root ignores RLIMIT_NPROC, so this leaves no space for a further stack.
    pid = cluster.mount_processes[second].pid
    run_command("prlimit", f"--pid={pid}", f"--as={get_resident_bytes(pid, 'VmSize') + stack_size - MIB}")
    (first / "file").touch()
    with open(second / "file", "rb") as reader:
        (first / "file").write_bytes(b"data")
        assert reader.read() == b"data"


def check_memory_of_listings(
    cluster, is_directory_changing, result_context=contextlib.nullcontext, replace_program=lambda mount: None
):
    mount, is_within_limit = mount_with_small_memory(cluster)
    run_in_children(lambda child: [os.mknod(mount / f"{child}-{i:0250}") for i in range(250)], [[c] for c in range(8)])
    with contextlib.ExitStack() as stack:
        for index in range(300):
            if is_directory_changing:
                os.mknod(mount / f"{index % 8}-{index * 37 % 250:0250}{index}")
            stream = stack.enter_context(os.scandir(mount))
            for _ in range(2000):
                next(stream)
        replace_program(mount)
        with result_context():
            assert is_within_limit()


def test_listings_stay_within_the_memory_limit(cluster):
    check_memory_of_listings(cluster, is_directory_changing=False)


def test_listings_of_a_changing_directory_stay_within_the_memory_limit(cluster):
    check_memory_of_listings(cluster, is_directory_changing=True)


@pytest.mark.skipif(KERNEL_VERSION < [6, 18], reason="needs FUSE_NOTIFY_PRUNE")
@pytest.mark.slow
def test_cached_inodes_stay_within_the_memory_limit(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    limit_client_memory(cluster)
    mount = cluster.mount()

    def create_files(directory):
        directory.mkdir()
        for index in range(2000):
            os.mknod(directory / str(index))

    with ThreadPoolExecutor(40) as pool:
        list(pool.map(create_files, (mount / str(index) for index in range(40))))
    assert read_memory_size(cluster.mount_processes[mount].pid, "VmRSS") < (64 + 20 + 32) * MIB
    assert len(os.listdir(mount / "0")) == 2000 and (mount / "0/0").exists()
