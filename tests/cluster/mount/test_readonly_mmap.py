"""The mount option readonly_mmap. Tests with the mark `in_each_kernel_mode` also run with it."""

import contextlib
import errno
import mmap
import os
import sqlite3

import pytest
from system_calls import BLOCK_SIZE, expect_errno, find_torn_block, open_descriptor
from test_mapping_races import repeat_in_child
from test_mappings import repeat_for
from test_page_cache import count_major_faults, open_cached
from test_split_calls import FILE_SIZE, StallingBuffer

pytestmark = pytest.mark.parametrize("common_mount_options", [("readonly_mmap",)], ids=["readonly_mmap"], indirect=True)


def test_a_writable_descriptor_allows_only_private_mappings(mounts):
    first, second = mounts
    (first / "file").write_bytes(b"old")
    with open_descriptor(first / "file", os.O_RDWR) as writer, open_descriptor(first / "file", os.O_RDONLY) as reader:
        for access in (mmap.ACCESS_WRITE, mmap.ACCESS_READ):
            with expect_errno(errno.ENODEV):
                mmap.mmap(writer, 0, access=access)
        with (
            mmap.mmap(writer, 0, access=mmap.ACCESS_COPY) as private_mapping,
            mmap.mmap(reader, 0, access=mmap.ACCESS_READ) as shared_mapping,
        ):
            private_mapping[:] = b"own"
            assert shared_mapping[:] == (second / "file").read_bytes() == b"old"
            with open(second / "file", "r+b") as file:
                file.write(b"new")
            assert (shared_mapping[:], private_mapping[:]) == (b"new", b"own")


def test_mounts_with_writable_descriptors_share_their_pages(mounts):
    first, second = (mount / "file" for mount in mounts)
    first.write_bytes(bytes(BLOCK_SIZE))
    with (
        open_descriptor(first, os.O_RDWR),
        open_descriptor(second, os.O_RDWR),
        open_cached(first) as first_reader,
        open_cached(second) as second_reader,
    ):
        assert any(count_major_faults(first_reader) + count_major_faults(second_reader) == 0 for _ in range(5))


def test_a_truncation_beside_writes_faults_and_recalls_is_visible_when_it_returns(mounts):
    first, second = mounts
    (first / "file").write_bytes(bytes(2 * BLOCK_SIZE))
    with (
        open_descriptor(first / "file", os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_RDONLY) as reader,
        mmap.mmap(descriptor, BLOCK_SIZE, access=mmap.ACCESS_COPY) as mapping,
        repeat_in_child(lambda: mapping[0]),
        repeat_in_child(lambda: os.pwrite(descriptor, b"x", 1)),
        repeat_in_child(lambda: os.pread(reader, 1, 0)),
    ):
        for count in repeat_for(5):
            size = (2 + count % 2) * BLOCK_SIZE
            os.ftruncate(descriptor, size)
            assert os.fstat(reader).st_size == size


def test_sqlite_works_with_a_rollback_journal_and_with_an_exclusive_log(mounts):
    for name, pragmas in [("journal", ["mmap_size=1000000"]), ("log", ["locking_mode=exclusive", "journal_mode=wal"])]:
        for row_count, mount in enumerate(mounts, 1):
            with contextlib.closing(sqlite3.connect(mount / name, isolation_level=None)) as database:
                for pragma in pragmas:
                    database.execute(f"pragma {pragma}")
                database.execute("create table if not exists items (value)")
                database.execute("insert into items values (1)")
                assert database.execute("select count(*) from items").fetchone() == (row_count,)


@pytest.mark.parametrize("shape", ["plain", "tiny"])
def test_cached_reads_show_no_torn_block_of_a_stalled_write(cluster, mounts, shape):
    first, second = (mount / "file" for mount in mounts)
    first.write_bytes(b"o" * FILE_SIZE)
    buffer = StallingBuffer(cluster, shape)
    # From Linux 6.9, an open that uses the page cache waits for the writes in progress.
    with (
        open_descriptor(first, os.O_RDONLY) as local_reader,
        open_descriptor(second, os.O_RDONLY) as remote_reader,
        open_descriptor(first, os.O_WRONLY) as writer,
        buffer.stall(buffer.write, writer),
    ):
        for reader in (local_reader, remote_reader):
            data = os.pread(reader, FILE_SIZE, BLOCK_SIZE)
            assert os.pread(reader, 1, BLOCK_SIZE - 1) == b"n" and find_torn_block(data) is None
