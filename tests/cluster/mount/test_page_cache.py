"""Read-only descriptors of a file that has been mapped. With readonly_mmap, they read through the page cache."""

import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import resource
import signal
import time

from harness import MIB, Cluster, make_data
from system_calls import BLOCK_SIZE, find_torn_block, in_each_kernel_mode, open_descriptor
from test_cached_sizes import read_with_sendfile


def count_faults_of_mapping(mapping):
    initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
    assert mapping[:]
    return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt - initial_count


def count_major_faults(descriptor):
    """Reads the file through a new mapping."""
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
        return count_faults_of_mapping(mapping)


@contextlib.contextmanager
def open_cached(path):
    # Compaction, or the writer's delayed release, can cost the first pages their lease.
    for _ in range(5):
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            # Without readonly_mmap, each mmap(2) drops the pages before it loads them.
            if count_major_faults(descriptor) == 0 or "readonly_mmap" not in Cluster.common_mount_options:
                yield descriptor
                return
    raise AssertionError(f"every new mapping of {path} has read its pages again")


@in_each_kernel_mode
def test_pages_outlive_their_descriptors_but_no_change_of_the_file(mounts):
    first, second = mounts
    for seed in range(3):
        data = make_data(MIB, seed)
        (first / "file").write_bytes(data)
        os.utime(first / "file", ns=(0, 0))
        with open_cached(second / "file") as reader:
            assert os.pread(reader, 2 * MIB, 0) == read_with_sendfile(reader) == data


@in_each_kernel_mode
def test_cached_reads_of_a_changing_file_are_current_and_tear_no_block(mounts):
    first, second = mounts
    initial_size = 3 * BLOCK_SIZE
    (first / "file").write_bytes(bytes(initial_size))
    written_values = [0]

    def overwrite_and_extend():
        for value in range(1, 256):
            with open_descriptor(mounts[value // 8 % 2] / "file", os.O_WRONLY) as writer:
                os.pwrite(writer, bytes([value]) * (initial_size + 100 * value), 0)
                written_values.append(value)

    with open_cached(second / "file") as reader, concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(overwrite_and_extend)
        while not writing.done():
            value = written_values[-1]
            data = os.pread(reader, MIB, 0)
            assert find_torn_block(data) is None
            assert min(data[::BLOCK_SIZE]) >= value
            assert len(data) >= initial_size + 100 * value
        writing.result()


@in_each_kernel_mode
def test_a_paused_mount_serves_no_cached_read(cluster, mounts):
    first, second = mounts
    (first / "file").write_bytes(b"old")
    with open_cached(second / "file") as reader, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.mount_processes[second].send_signal(signal.SIGSTOP)
        try:
            (first / "file").write_bytes(b"newer")
            reads = [pool.submit(os.pread, reader, 100, 0) for _ in range(4)]
            time.sleep(0.2)
        finally:
            cluster.mount_processes[second].send_signal(signal.SIGCONT)
        assert [read.result() for read in reads] == [b"newer"] * 4


@in_each_kernel_mode
def test_o_direct_from_fcntl_bypasses_the_cache(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "5MiB")
    path, buffer = cluster.mount() / "file", mmap.mmap(-1, MIB)
    path.write_bytes(bytes(32 * MIB))
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        for _ in range(5):
            start_time = time.monotonic()
            for offset in range(0, 32 * MIB, MIB):
                os.preadv(descriptor, [buffer], offset)
            assert time.monotonic() - start_time > 0.3
