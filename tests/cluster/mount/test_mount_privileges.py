"""Mounts that cannot see or trace their callers."""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import DCFS, MIB, make_data, run_command
from io_uring import IORING_OP_WRITE, Ring
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    expect_errno,
    open_descriptor,
    requires_root,
    run_in_children,
    transfer_asynchronously,
)
from test_asynchronous_appends import pause_mount
from test_lock_loss import get_errno
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import repeat_for

pytestmark = requires_root

NEW_PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]


@pytest.mark.parametrize("mode", [[], ["--foreground"]], ids=["background", "foreground"])
@pytest.mark.parametrize(
    ("launcher", "expected"),
    [
        (["setpriv", "--bounding-set=-sys_ptrace"], "CAP_SYS_PTRACE"),
        (["setpriv", "--bounding-set=-dac_read_search,-sys_admin"], "CAP_DAC_READ_SEARCH, CAP_SYS_ADMIN"),
        (["unshare", "--map-root-user"], "the initial user namespace"),
        (NEW_PID_NAMESPACE, "a /proc of its own PID namespace"),
    ],
)
def test_a_mount_refuses_to_start_and_names_the_missing_privilege(tmp_path, mode, launcher, expected):
    (tmp_path / "client.toml").touch()
    result = run_command(*launcher, DCFS, "mount", *mode, "--config", tmp_path / "client.toml", tmp_path, check=False)
    assert result.returncode != 0 and f"lacks {expected}." in result.stderr and "-o unprivileged" in result.stderr


def test_a_privileged_mount_refuses_changes_from_outside_its_pid_namespace(cluster):
    (cluster.mount() / "file").write_text("old")
    mount_point, log = cluster.directory / "container", cluster.directory / "logs/container.log"
    mount_point.mkdir()
    script = '"$0" mount --config "$1" --log "$2" "$3"; printf new >"$3/file"; echo mounted; read; umount "$3"'
    command = [*NEW_PID_NAMESPACE, "--mount-proc", "bash", "-ec", script, DCFS, cluster.config, log, mount_point]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as container:
        assert container.stdout.readline() == "mounted\n"
        path = Path(f"/proc/{container.pid}/root{mount_point}/file")
        for change in (
            path.unlink,
            path.with_name("directory").mkdir,
            lambda: path.open("a"),
            lambda: os.truncate(path, 0),
        ):
            with expect_errno(errno.EPERM):
                change()
        assert path.read_text() == "new"
        container.communicate("\n")
    assert log.read_text().count("outside the PID namespace") == 1


def test_sendfile_of_new_bytes_returns_on_a_mount_with_the_proc_of_another_namespace(cluster):
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mount = cluster.mount()
    with (
        open_descriptor(mount / "file", os.O_RDWR | os.O_CREAT) as descriptor,
        open(os.memfd_create("copy"), "rb") as copy,
        ThreadPoolExecutor(1) as pool,
    ):
        os.write(descriptor, b"hello")
        call = pool.submit(os.sendfile, copy.fileno(), descriptor, 0, 5)
        if not wait([call], timeout=20).done:
            run_command("umount", "--force", "--lazy", mount, check=False)
        assert call.result() == 5
        assert os.pread(copy.fileno(), 10, 0) == b"hello"


def append_beside_failing_writes(cluster, error_number, inspect_file):
    """Returns whether all appends are kept. The writes come from outside the PID namespace of another mount."""
    other = cluster.mount()
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mount, block, rings = cluster.mount(), mmap.mmap(-1, BLOCK_SIZE), []

    def fail_write():
        if not rings:
            rings.append(Ring(4))
        if error_number == errno.EFBIG:
            rings[0].submit_write(writer, block, 1 << 62)
        else:
            rings[0].submit_entry(IORING_OP_WRITE, writer, 1 << 40, BLOCK_SIZE, BLOCK_SIZE, 0)  # An unmapped address.
        rings[0].wait_for_result()
        time.sleep(random.uniform(0, 0.004))

    with (
        open_descriptor(other / "file", os.O_RDWR | os.O_CREAT) as appender,
        open_descriptor(mount / "file", os.O_RDWR | os.O_DIRECT) as writer,
        repeat_in_child(fail_write),
        repeat_in_child(lambda: (inspect_file(writer), time.sleep(random.uniform(0, 0.004)))),
    ):
        size = 0
        for _ in repeat_for(8):
            size += os.pwrite(appender, b"x" * random.randrange(1, 9000), size)
            os.fsync(appender)
            time.sleep(random.choice([0, 0, 0.005]))
            if os.fstat(appender).st_size != size:
                return False
    return True


@requires_x86_64
@pytest.mark.parametrize("error_number", [errno.EFBIG, errno.EFAULT])
def test_failed_asynchronous_writes_from_outside_the_pid_namespace_truncate_no_append(cluster, error_number):
    assert append_beside_failing_writes(cluster, error_number, os.fstat)


@pytest.mark.parametrize("length", [2_000, 60_000])
def test_the_times_of_a_write_that_ends_inside_a_block_do_not_change_afterwards(mounts, length):
    def get_times(mount):
        status = (mount / "file").stat()
        return status.st_mtime_ns, status.st_ctime_ns

    reader, writer = os.pipe()
    with open(reader, "rb"), open(writer, "wb", buffering=0) as pipe, open(mounts[0] / "file", "wb") as file:
        initial_times = get_times(mounts[0])
        pipe.write(bytes(length))
        assert os.splice(reader, file.fileno(), length) == length
        times = get_times(mounts[0])
        time.sleep(0.5)
        assert initial_times < times == get_times(mounts[0])
    assert get_times(mounts[1]) == times


def test_concurrent_truncations_from_outside_the_pid_namespace_of_an_unprivileged_mount_succeed(cluster):
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mount, barrier = cluster.mount(), threading.Barrier(4, timeout=10)

    def truncate_files(_):
        for index in range(20):
            with open_descriptor(mount / str(index), os.O_RDWR | os.O_CREAT) as descriptor:
                barrier.wait()
                os.ftruncate(descriptor, MIB)

    with ThreadPoolExecutor(barrier.parties) as pool:
        list(pool.map(truncate_files, range(barrier.parties)))
    assert {path.stat().st_size for path in mount.iterdir()} == {MIB}


@pytest.fixture
def untracing_mounts(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    return cluster.mount(), cluster.mount()


def test_untraced_writes_with_the_append_flag_append_or_fail(untracing_mounts):
    (untracing_mounts[0] / "log").touch()

    def count_appends(mount, letter):
        with open_descriptor(mount / "log", os.O_WRONLY) as descriptor:
            results = [get_errno(os.pwritev, descriptor, [letter], 0, os.RWF_APPEND) for _ in range(300)]
        assert set(results) <= {0, errno.EIO}
        return results.count(0)

    counts = run_in_children(count_appends, zip(untracing_mounts, (b"a", b"b"), strict=True))
    data = (untracing_mounts[0] / "log").read_bytes()
    # Each failure is caused by a successful append of the other mount.
    assert [data.count(b"a"), data.count(b"b")] == counts and len(data) == sum(counts) >= 300


def test_an_untraced_write_at_an_earlier_size_succeeds_after_the_extension(untracing_mounts):
    first, second = untracing_mounts
    with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        (second / "file").write_bytes(b"oooo")
        time.sleep(1)
        os.pwrite(descriptor, b"n", 0)
    with open(second / "file", "ab") as file:
        file.write(b"oo")
    with open_descriptor(first / "file", os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"n", 4)
    assert (second / "file").read_bytes() == b"nooono"


@requires_x86_64
def test_a_failed_untraced_asynchronous_write_truncates_nothing(cluster, untracing_mounts):
    first, second = untracing_mounts
    unreadable = mmap.mmap(-1, BLOCK_SIZE)
    assert LIBC.mprotect(ctypes.byref(ctypes.c_char.from_buffer(unreadable)), BLOCK_SIZE, 0) == 0
    flags = os.O_CREAT | os.O_WRONLY | os.O_DIRECT
    with open_descriptor(first / "file", flags) as descriptor, ThreadPoolExecutor(1) as thread:

        def read_capabilities():
            assert thread.submit(get_errno, os.getxattr, descriptor, "security.capability").result() == errno.ENODATA

        os.utime(descriptor, (1000, 1000))
        read_capabilities()
        assert thread.submit(transfer_asynchronously, descriptor, True, unreadable, MIB).result() == -errno.EFAULT
        assert os.fstat(descriptor).st_mtime == 1000

        read_capabilities()
        with pause_mount(cluster, first):
            write = thread.submit(transfer_asynchronously, descriptor, True, unreadable, MIB)
            (second / "file").write_bytes(b"synced")
        assert write.result() == -errno.EFAULT
        assert (second / "file").read_bytes() == b"synced"


def test_an_untraced_truncation_to_an_outdated_size_takes_effect_or_fails_once(cluster, untracing_mounts):
    first, second = untracing_mounts
    with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        os.fsync(descriptor)
        with pause_mount(cluster, first):
            (second / "file").write_bytes(b"synced")
        if get_errno(os.ftruncate, descriptor, 0) == errno.EIO:
            os.ftruncate(descriptor, 0)
        assert (second / "file").read_bytes() == b""


@pytest.mark.parametrize("capabilities", ["sys_ptrace", "sys_ptrace,dac_read_search"])
def test_untraced_vectored_appends_stay_contiguous_beside_stat(cluster, capabilities):
    cluster.drop_mount_capabilities(*capabilities.split(","))
    mounts = cluster.mount(), cluster.mount()
    vector_size, vector_count, record_count = 1500, 1000, 30
    (mounts[0] / "log").touch()

    def append_records(mount, first_value):
        lengths = dict.fromkeys(range(first_value, first_value + record_count), 0)
        with (
            open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor,
            repeat_in_child(lambda: (os.fstat(descriptor), time.sleep(0.002))),
        ):
            for value in lengths:
                with contextlib.suppress(OSError):
                    lengths[value] = os.writev(descriptor, [bytes([value]) * vector_size] * vector_count)
        return lengths

    first, second = run_in_children(append_records, zip(mounts, (0, record_count), strict=True))
    lengths, data = first | second, (mounts[0] / "log").read_bytes()
    assert len(data) == sum(lengths.values()) > 0
    for value, length in lengths.items():
        assert data.count(value, data.find(value), data.find(value) + length) == length
    # Only a mount that cannot open its own files may end an append early.
    assert set(lengths.values()) == {vector_size * vector_count} or "dac_read_search" in capabilities


def test_a_large_unaligned_untraced_write_returns_a_short_count_at_a_block_boundary(untracing_mounts):
    first, second = untracing_mounts
    offset, data = 100, make_data(3 * MIB, seed=1)
    with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        count = os.pwrite(descriptor, data, offset)
        assert count > 0 and (offset + count) % BLOCK_SIZE == 0
        assert (second / "file").stat().st_size == offset + count
        assert os.pwrite(descriptor, data[count:], offset + count) == len(data) - count
    assert hash((second / "file").read_bytes()) == hash(bytes(offset) + data)
