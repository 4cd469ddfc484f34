"""A mount that is told to stop commits its writes, and unmounts only itself."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import select
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import MIB, make_data, run_command, wait_until
from system_calls import LIBC, open_descriptor, requires_root
from test_mappings import repeat_for

# Where an unmount waits for the notifications in progress.
LOCK_FUNCTIONS = ("fuse_sb_destroy", "fuse_mount_remove")


def get_device(path):
    with contextlib.suppress(OSError):
        return path.stat().st_dev


@pytest.mark.parametrize("is_detached", [True, pytest.param(False, marks=requires_root)])
def test_a_stopped_mount_leaves_its_successor_in_place(cluster, is_detached):
    mount = cluster.mount()
    (mount / "file").write_bytes(b"data")
    old_process = cluster.mount_processes[mount]
    descriptor = os.open(mount, os.O_RDONLY)
    if is_detached:
        run_command("fusermount3", "-uz", mount)
    old_device = get_device(mount)
    if not is_detached:
        run_command("mount", "-t", "tmpfs", "none", mount)  # A mount directly on top of another is refused.
    covered_device = get_device(mount)
    new_process = subprocess.Popen(
        [*cluster.client_command, "mount", "--foreground", "--config", cluster.config, mount]
    )
    try:
        wait_until(lambda: get_device(mount) != covered_device)
        old_process.terminate()
        assert old_process.wait(60) == 0
        assert (mount / "file").read_bytes() == b"data"
    finally:
        os.close(descriptor)
        new_process.terminate()
        assert new_process.wait(60) == 0
        if not is_detached:
            run_command("umount", mount)
    assert is_detached == (get_device(mount) == old_device)


def start_buffered_write(mount, data):
    """Returns a process that has written `data` and keeps the file open."""
    process = subprocess.Popen(
        ["sh", "-c", 'exec 3>"$0"; exec dd bs=1M iflag=fullblock status=none >&3', mount / "file"],
        stdin=subprocess.PIPE,
    )
    process.stdin.write(data)
    process.stdin.flush()
    wait_until(lambda: (mount / "file").stat().st_size == len(data))
    return process


def test_further_signals_do_not_interrupt_the_final_commit(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "4MiB")
    mount = cluster.mount()
    data = make_data(32 * MIB, seed=1)
    process = cluster.mount_processes[mount]
    with contextlib.closing(start_buffered_write(mount, data).stdin):
        wait_until(lambda: process.terminate() or process.poll() is not None)
    assert process.returncode == 0
    assert (cluster.mount() / "file").read_bytes() == data


def test_a_mount_that_cannot_commit_exits_with_an_error(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB")
    mount = cluster.mount()
    process = cluster.mount_processes[mount]
    with contextlib.closing(start_buffered_write(mount, bytes(128 * MIB)).stdin):
        cluster.kill_servers(*range(len(cluster.get_servers())))
        process.send_signal(signal.SIGINT)
        assert process.wait(120) == 1
    assert "uncommitted writes are lost" in (cluster.directory / "logs/mount-0.log").read_text()


def test_a_stopped_mount_commits_the_stores_to_mappings(cluster):
    mount = cluster.mount()
    (mount / "file").write_bytes(b"old")

    def store_and_stop():
        mapping = mmap.mmap(os.open(mount / "file", os.O_RDWR), 0)
        mapping[:] = b"new"
        pid = cluster.mount_processes[mount].pid
        descriptor = os.pidfd_open(pid)
        os.kill(pid, signal.SIGTERM)
        assert select.select([descriptor], [], [], 120)[0]
        os._exit(0)

    process = multiprocessing.get_context("fork").Process(target=store_and_stop)
    process.start()
    process.join()
    assert (process.exitcode, cluster.mount_processes[mount].wait(60)) == (0, 0)
    assert (cluster.mount() / "file").read_bytes() == b"new"


@requires_root
def test_a_close_leaves_no_invalidation_waiting_for_its_read_ahead(cluster):
    """An unmount would wait for that notification and block all later ones, which the read may need."""
    mount, size = cluster.mount(), 128 * MIB
    tasks = Path(f"/proc/{cluster.mount_processes[mount].pid}/task")
    with open(cluster.mount() / "file", "wb") as file:
        os.pwrite(file.fileno(), b"x" * 16 * MIB, 2 * size)
    descriptor = os.open(mount / "file", os.O_RDONLY)
    with mmap.mmap(descriptor, size, prot=mmap.PROT_READ) as mapping:
        assert not any(mapping[::4096])
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        for server_id in range(len(cluster.get_servers())):
            stack.callback(cluster.signal_server, server_id, signal.SIGCONT)
            cluster.signal_server(server_id, signal.SIGSTOP)
        # The pages are dropped when the session expires, and some of these reads begin meanwhile.
        for index, _ in zip(range(2000), repeat_for(3.5), strict=False):
            os.posix_fadvise(descriptor, 2 * size + (2000 - index) * 8192, 4096, os.POSIX_FADV_WILLNEED)
            time.sleep(0.002)
        if wait([pool.submit(os.close, descriptor)], timeout=1).done:
            assert not any("folio_wait" in (task / "stack").read_text() for task in tasks.iterdir())


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@pytest.mark.parametrize("is_mount_paused", [False, True])
def test_an_unmount_waits_for_no_read_ahead_of_a_mapping_without_a_descriptor(cluster, is_mount_paused):
    """The pause leaves the reads in the kernel's queue, as a blocked event loop does."""
    mount, size = cluster.mount(), 128 * MIB
    process = cluster.mount_processes[mount]
    with open(cluster.mount() / "file", "wb") as file:
        os.pwrite(file.fileno(), b"x" * 16 * MIB, 2 * size)
    # mmap.mmap keeps a duplicate of the descriptor.
    map_pages = ctypes.CFUNCTYPE(ctypes.c_void_p, *[ctypes.c_long] * 6)(("mmap", LIBC))
    with open_descriptor(mount / "file", os.O_RDWR) as descriptor:
        address = map_pages(0, 3 * size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    assert ctypes.string_at(address, size) == bytes(size)
    with contextlib.ExitStack() as stack:
        if is_mount_paused:
            # The supervisor's invalidation of the loaded pages then waits for this one.
            LIBC.madvise(ctypes.c_void_p(address), ctypes.c_size_t(size), mmap.MADV_DONTNEED)
            with open_descriptor(mount / "file", os.O_RDONLY) as descriptor:
                os.posix_fadvise(descriptor, 0, 4 * MIB, os.POSIX_FADV_DONTNEED)
            stack.enter_context(cluster.pause_mount(mount))
            LIBC.madvise(ctypes.c_void_p(address), ctypes.c_size_t(4096), mmap.MADV_WILLNEED)
            time.sleep(2.5)
        else:
            for server_id in range(len(cluster.get_servers())):
                stack.callback(cluster.signal_server, server_id, signal.SIGCONT)
                cluster.signal_server(server_id, signal.SIGSTOP)
            # The pages are dropped when the session expires, and some of these reads begin meanwhile.
            for index, _ in zip(range(2000), repeat_for(3.5), strict=False):
                page = ctypes.c_void_p(address + 2 * size + (2000 - index) * 8192)
                LIBC.madvise(page, ctypes.c_size_t(4096), mmap.MADV_WILLNEED)
                time.sleep(0.002)
        assert LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(3 * size)) == 0
        unmount = subprocess.Popen(["umount", "--lazy", "--no-canonicalize", mount])
        time.sleep(0.5)
        wait_channel = Path(f"/proc/{unmount.pid}/wchan")
        wait_until(lambda: unmount.poll() is not None or wait_channel.read_text() not in LOCK_FUNCTIONS, timeout=10)
    assert unmount.wait(20) == 0
    assert process.wait(20) == 0
