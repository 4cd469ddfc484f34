"""Kernels before 6.16 write back copies of pages, which an invalidation does not wait for."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_long
from pathlib import Path
from threading import get_native_id

import pytest
from harness import wait_until
from system_calls import BLOCK_SIZE, KERNEL_VERSION, LIBC, open_descriptor, requires_root, run_in_child

SYNC_FILE_RANGE_WRITE = 2


@requires_root
@pytest.mark.skipif(not [6, 6] <= KERNEL_VERSION < [6, 16], reason="needs writable mappings and copied write-backs")
def test_a_thread_that_starves_in_fsync_loses_no_store(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5)
    processor = max(os.sched_getaffinity(0))
    cluster.client_command = ["taskset", "-c", f"0-{processor - 1}", *cluster.client_command]
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))

    def pin_thread():
        os.sched_setaffinity(0, {processor})
        return get_native_id()

    def occupy_processor():
        pin_thread()
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        os.write(start_writer, b"x")
        end_time = time.monotonic() + 0.9
        while time.monotonic() < end_time:
            pass

    start_reader, start_writer = os.pipe()
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(descriptor, 0) as mapping,
        ThreadPoolExecutor(1) as sync_pool,
        ThreadPoolExecutor(1) as load_pool,
    ):
        assert not any(mapping[:])
        wait_channel = Path(f"/proc/{sync_pool.submit(pin_thread).result()}/wchan")
        mapping[0] = 1
        with cluster.pause_mount(first):
            sync = sync_pool.submit(os.fsync, descriptor)
            wait_until(lambda: wait_channel.read_text() == "fuse_set_nowrite")
            mapping[BLOCK_SIZE] = 2
            assert LIBC.sync_file_range(descriptor, c_long(0), c_long(0), SYNC_FILE_RANGE_WRITE) == 0
            load = load_pool.submit(run_in_child, occupy_processor)
            os.read(start_reader, 1)
        assert os.pread(reader, 2 * BLOCK_SIZE, 0)[::BLOCK_SIZE] == b"\1\2"
        sync.result()
        load.result()
        mapping.flush()
