"""Concurrent large calls make the mount read its requests and send its replies on several threads."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, make_data
from system_calls import BLOCK_SIZE, KERNEL_VERSION, in_each_kernel_mode, open_descriptor, requires_root
from test_mappings import repeat_for
from test_mount_upgrade import upgrade_continuously

WRITER_COUNT = 6
CALL_SIZE = 2 * MIB + 123


def count_threads(process_id, name):
    return [path.read_text().strip() for path in Path(f"/proc/{process_id}/task").glob("*/comm")].count(name)


def check_concurrent_writes(mounts, seconds):
    """Each writer replaces its unaligned range of one file, and reads it back."""
    versions = [make_data(CALL_SIZE, seed) for seed in range(WRITER_COUNT + 1)]
    expected = [b""] * WRITER_COUNT

    def write_repeatedly(index):
        with open_descriptor(mounts[0] / "file", os.O_CREAT | os.O_RDWR) as descriptor:
            for count in repeat_for(seconds):
                expected[index] = versions[(index + count) % len(versions)]
                assert os.pwrite(descriptor, expected[index], index * CALL_SIZE) == CALL_SIZE
                assert os.pread(descriptor, CALL_SIZE, index * CALL_SIZE) == expected[index]

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(write_repeatedly, range(WRITER_COUNT)))
    assert (mounts[1] / "file").read_bytes() == b"".join(expected)


def test_only_concurrent_writers_start_reader_threads(cluster, mounts):
    process_id = cluster.mount_processes[mounts[0]].pid
    (mounts[0] / "single").write_bytes(bytes(8 * MIB))
    assert count_threads(process_id, "dcfs-reader") == 0
    check_concurrent_writes(mounts, seconds=1)
    assert count_threads(process_id, "dcfs-reader") > 0


@in_each_kernel_mode
def test_an_upgrade_keeps_the_requests_of_the_reader_threads(mounts):
    with upgrade_continuously(mounts[0]):
        check_concurrent_writes(mounts, seconds=2)


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < [6, 11], reason="the kernel has no PROCMAP_QUERY")
def test_an_unaligned_read_does_not_scan_the_mappings_of_its_caller(cluster):
    mount = cluster.mount()

    def count_read_bytes():
        return int(Path(f"/proc/{cluster.mount_processes[mount].pid}/io").read_text().split()[1])

    buffer = mmap.mmap(-1, 32 * MIB)
    mappings = [mmap.mmap(-1, BLOCK_SIZE) for _ in range(4000)]
    with open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, 2 * len(buffer))
        initial_count = count_read_bytes()
        assert os.preadv(descriptor, [buffer], 1) == len(buffer)
        # The map has about 100 bytes for each mapping, and the call has 32 requests.
        assert count_read_bytes() - initial_count < 100 * len(mappings)
