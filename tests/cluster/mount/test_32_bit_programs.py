"""The mount inspects the system calls of 32-bit programs, whose numbers and arguments differ."""

import errno
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from i386_program import requires_i386, start_i386_process
from system_calls import BLOCK_SIZE, find_torn_block, open_descriptor, requires_root
from teams import mount_as_team

pytestmark = [requires_root, requires_i386]


@pytest.fixture
def process(cluster):
    with start_i386_process(cluster.directory) as process:
        yield process


@pytest.mark.parametrize("block_offset", [0, 2**32])
def test_a_stalled_write_of_small_vectors_tears_no_block(cluster, mounts, process, block_offset):
    first, second, source_mount = (*mounts, cluster.mount())
    vector_size, resident_count, size = 20, 300, 2 * BLOCK_SIZE
    with open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"o" * size, block_offset)
    (source_mount / "pages").write_bytes(b"n" * size)
    rest_size = size - resident_count * vector_size
    vectors = [(process.store_bytes(b"n" * vector_size), vector_size)] * resident_count
    vectors.append((process.map_memory(size, process.call("open", bytes(source_mount / "pages"), 0)), rest_size))
    address = process.store_bytes(b"".join(struct.pack("II", *vector) for vector in vectors))
    large_file_flag = 0o100000
    target = process.call("open", bytes(first / "file"), os.O_WRONLY | large_file_flag)
    with ThreadPoolExecutor() as pool, open_descriptor(second / "file", os.O_RDONLY) as reader:
        with cluster.pause_mount(source_mount):
            write = pool.submit(process.call, "pwritev", target, address, len(vectors), 0, block_offset >> 32)
            time.sleep(0.5)
            read = pool.submit(os.pread, reader, size, block_offset)
            wait([read], timeout=3)
            assert not write.done()
        assert find_torn_block(read.result()) is None
        assert write.result() == size
        assert os.pread(reader, 2 * size, block_offset) == b"n" * size


def test_a_write_without_the_large_file_flag_ends_at_its_count(cluster, process):
    path, limit, count = cluster.mount() / "file", 2**31 - 1, 1000
    path.touch()
    descriptor = process.call("open", bytes(path), os.O_WRONLY | os.O_DIRECT)
    vector = process.store_bytes(struct.pack("II", process.store_bytes(b"n" * BLOCK_SIZE), BLOCK_SIZE))
    assert process.call("pwritev", descriptor, vector, 1, limit - count, 0) == count
    assert path.stat().st_size == limit


def test_a_truncation_to_the_current_size_changes_the_modification_time(cluster, process):
    path = cluster.mount() / "file"
    path.write_bytes(b"data")
    descriptor = process.call("open", bytes(path), os.O_WRONLY)
    os.utime(path, (1, 1))
    assert process.call("ftruncate64", descriptor, 4, 0) == 0
    assert path.stat().st_mtime > 1


def test_access_and_chdir_refuse_squashed_root(cluster, process):
    cluster.run_client_command("volume create", "own")
    for name, mode in (("private", 0o700), ("public", 0o755)):
        (cluster.mount() / "own" / name).mkdir(mode)
    volume = mount_as_team(cluster, "team", "--volume", "own:rw", "--squash-root")[0] / "own"
    for name, expected in (("private", -errno.EACCES), ("public", 0)):
        assert process.call("access", bytes(volume / name), os.R_OK) == expected
        assert process.call("chdir", bytes(volume / name)) == expected
