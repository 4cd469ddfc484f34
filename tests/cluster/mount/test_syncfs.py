"""syncfs(2). sync(2) sends the same request, but would also wait for the paused mounts of other tests."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, kill_processes, make_data, run_command, wait_until
from system_calls import HAS_SYNCFS, LIBC, expect_errno, open_descriptor, requires_root, sync_file_system
from test_mapping_races import repeat_in_child, requires_x86_64

pytestmark = [
    requires_root,
    pytest.mark.skipif(not HAS_SYNCFS, reason="needs /dev/loop-control"),
    pytest.mark.parametrize("common_mount_options", [(), ("loop_syncfs",)], ids=["default", "loop"], indirect=True),
]


def check_syncfs_commits(cluster, mounts, is_mapped):
    data = make_data(MIB, seed=1)
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        for name in "ab":
            descriptor = stack.enter_context(open_descriptor(mounts[0] / name, os.O_RDWR | os.O_CREAT))
            if is_mapped:
                os.ftruncate(descriptor, len(data))
                stack.enter_context(mmap.mmap(descriptor, 0)).write(data)
            else:
                os.write(descriptor, data)
        with open_descriptor(mounts[0], os.O_RDONLY) as directory:
            sync_file_system(directory)
        kill_processes([cluster.mount_processes[mounts[0]].pid])
    assert cluster.mount_processes[mounts[0]].wait(30) == -signal.SIGKILL
    assert [hash((mounts[1] / name).read_bytes()) for name in "ab"] == [hash(data)] * 2


@pytest.mark.parametrize("is_mapped", [False, True])
def test_syncfs_commits_buffered_writes_and_stores(cluster, mounts, is_mapped):
    check_syncfs_commits(cluster, mounts, is_mapped)


@pytest.mark.parametrize("capability", ["mknod", "sys_chroot"])
def test_syncfs_commits_buffered_writes_on_a_mount_that_cannot_create_a_device_node(cluster, capability):
    cluster.client_command = ["setpriv", f"--bounding-set=-{capability}", *cluster.client_command]
    check_syncfs_commits(cluster, (cluster.mount(), cluster.mount()), is_mapped=False)


def test_syncfs_commits_the_writes_that_follow_the_start_of_another_syncfs(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "2MiB", servers=6)
    mounts = cluster.mount(), cluster.mount()

    def write_and_sync():
        with contextlib.suppress(OSError), open_descriptor(mounts[0] / "other", os.O_CREAT | os.O_WRONLY) as writer:
            os.write(writer, bytes(MIB))
            sync_file_system(writer)

    with repeat_in_child(write_and_sync):
        wait_until((mounts[0] / "other").exists)
        check_syncfs_commits(cluster, mounts, is_mapped=False)


@requires_x86_64
def test_a_reply_that_drops_the_last_reference_to_a_file_does_not_block_the_mount(cluster):
    """Many kernels before 6.18 make the replying thread wait for the reply to the RELEASE of such a mount."""
    io_setup, io_destroy, io_submit = 206, 207, 209
    mount, context, buffer = cluster.mount(), ctypes.c_ulong(), ctypes.create_string_buffer(4)
    (mount / "file").write_bytes(b"data")
    holder = cluster.mount()
    assert LIBC.syscall(io_setup, 1, ctypes.byref(context)) == 0
    with open_descriptor(holder / "file", os.O_WRONLY | os.O_SYNC) as writer:
        reader = os.open(mount / "file", os.O_RDONLY | os.O_DIRECT)
        os.write(writer, b"DATA")
        request = ctypes.create_string_buffer(struct.pack("20xIQQ24x", reader, ctypes.addressof(buffer), len(buffer)))
        # The read waits for the holder's lease until its descriptor is closed.
        with cluster.pause_mount(holder):
            assert LIBC.syscall(io_submit, context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(request))) == 1
            os.close(reader)
    assert LIBC.syscall(io_destroy, context) == 0
    assert buffer.raw == (mount / "file").read_bytes() == b"DATA"


def test_syncfs_reports_the_lost_writes_of_a_process_that_has_exited_once(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", servers=6)
    paused_mount, mount = cluster.mount(), cluster.mount()
    script = (
        "import os, sys; os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), bytes(20 << 20)); print(); input()"
    )
    command = [sys.executable, "-uc", script, paused_mount / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        cluster.mount_processes[paused_mount].send_signal(signal.SIGSTOP)
        try:
            is_lost = (mount / "file").stat().st_size < 20 * MIB
        finally:
            cluster.mount_processes[paused_mount].send_signal(signal.SIGCONT)
        writer.communicate(b"\n")
    with open_descriptor(paused_mount, os.O_RDONLY) as directory:
        with expect_errno(errno.EIO) if is_lost else contextlib.nullcontext():
            sync_file_system(directory)
        # The kernel releases the writer's handle asynchronously.
        wait_until(lambda: run_command("sync", "--file-system", paused_mount, check=False).returncode == 0)
    with open(paused_mount / "file", "rb") as file, expect_errno(errno.EIO) if is_lost else contextlib.nullcontext():
        os.fsync(file)


@pytest.mark.parametrize("is_detached", [False, True])
def test_all_concurrent_syncfs_calls_fail_when_the_mount_is_killed(cluster, is_detached):
    mount, thread_count = cluster.mount(), 6
    descriptors = [os.open(mount / f"file{index}", os.O_CREAT | os.O_WRONLY) for index in range(thread_count)]
    sync_file_system(descriptors[0])  # With loop_syncfs, a recent kernel sends FUSE_SYNCFS only for the first call.
    if is_detached:
        run_command("umount", "--lazy", mount)
    for descriptor in descriptors:
        os.write(descriptor, b"data")
    with ThreadPoolExecutor(thread_count) as pool:
        cluster.mount_processes[mount].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.mount_processes[mount].pid, os.WUNTRACED)
        calls = [pool.submit(sync_file_system, descriptor) for descriptor in descriptors]
        time.sleep(0.3)
        cluster.mount_processes[mount].kill()
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert [isinstance(call.exception(), OSError) for call in calls] == [True] * thread_count


@pytest.mark.parametrize("is_detached", [False, True])
def test_all_concurrent_syncfs_calls_report_a_loss(cluster, mounts, is_detached):
    first, second = mounts
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(6) as pool:
        directories = [stack.enter_context(open_descriptor(first, os.O_RDONLY)) for _ in range(6)]
        locked_descriptor = os.open(first / "file", os.O_CREAT | os.O_WRONLY)
        stack.callback(LIBC.close, locked_descriptor)
        if is_detached:
            run_command("umount", "--lazy", first)
        fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
        with cluster.pause_mount(first), open_descriptor(second / "file", os.O_WRONLY) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        wait_until(lambda: LIBC.write(locked_descriptor, b"x", 1) < 0)
        with cluster.pause_mount(first):
            calls = [pool.submit(sync_file_system, directory) for directory in directories]
            time.sleep(0.3)
    assert [isinstance(call.exception(), OSError) for call in calls] == [True] * len(calls)


def test_the_loop_device_of_a_mount_ends_with_it(cluster):
    mount = cluster.mount()
    device = mount.stat().st_dev
    directory = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    assert (directory / "loop/backing_file").read_text().strip() in ("/memfd:dcfs-mount (deleted)", "/")
    # It changes at each detachment, even if another test takes the device at once.
    sequence_number = (directory / "diskseq").read_text()
    cluster.mount_processes[mount].terminate()
    assert cluster.mount_processes[mount].wait(30) == 0
    assert not mount.is_mount()
    wait_until(lambda: (directory / "diskseq").read_text() != sequence_number)


def test_a_killed_mount_that_ends_its_mount_namespace_exits(cluster, tmp_path):
    mount = cluster.directory / "private"
    mount.mkdir()
    command = [
        "unshare",
        "--mount",
        *cluster.client_command,
        "mount",
        "--foreground",
        "--config",
        cluster.config,
        mount,
    ]
    with subprocess.Popen(command) as process, contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        path = Path(f"/proc/{process.pid}/root{mount}")
        wait_until(lambda: path.stat().st_dev != mount.stat().st_dev)
        (path / "file").touch()
        device = path.stat().st_dev
        run_command("mount", "-t", "fusectl", "fusectl", tmp_path)
        stack.callback(run_command, "umount", "--lazy", tmp_path)
        abort_path = tmp_path / str(os.major(device) << 20 | os.minor(device)) / "abort"
        # After a failure, nothing else ends the processes.
        stack.callback(os.write, stack.enter_context(open_descriptor(abort_path, os.O_WRONLY)), b"1")
        (drain_pid,) = "".join(
            file.read_text() for file in Path(f"/proc/{process.pid}/task").glob("*/children")
        ).split()
        stack.callback(os.close, drain := os.pidfd_open(int(drain_pid)))
        process.kill()
        assert process.wait(60) == -signal.SIGKILL
        assert select.select([drain], [], [], 60)[0]
