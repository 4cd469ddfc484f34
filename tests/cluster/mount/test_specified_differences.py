"""Differences from a local file system that the kernel imposes, as docs/user/posix.md specifies them."""

import fcntl
import mmap
import os
import struct

from system_calls import BLOCK_SIZE, LOCK_FORMAT, open_descriptor, pack_lock, run_in_children, set_record_lock, try_lock


def test_a_lock_on_a_directory_excludes_others_only_on_its_mount(mounts):
    def try_to_lock_root(mount):
        with open_descriptor(mount, os.O_RDONLY) as descriptor:
            return try_lock(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB))

    with open_descriptor(mounts[0], os.O_RDONLY) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert [try_to_lock_root(mount) for mount in mounts] == [False, True]


def test_a_conflicting_description_lock_has_the_process_that_has_set_it(cluster):
    path = cluster.mount() / "file"
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as first, open_descriptor(path, os.O_RDWR) as second:
        set_record_lock(first, fcntl.F_WRLCK, 0, 1)
        conflict = fcntl.fcntl(second, fcntl.F_GETLK, pack_lock(fcntl.F_WRLCK, 0, 1))
    assert struct.unpack(LOCK_FORMAT, conflict)[4] == os.getpid()


def test_the_position_after_an_append_omits_only_the_appends_of_another_mount(mounts):
    record_size, record_count = 8, 300
    (mounts[0] / "log").touch()

    def append_records(mount, letter):
        positions = {}
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
            for index in range(record_count):
                record = b"%s%07d" % (letter, index)
                os.write(descriptor, record)
                positions[record] = os.lseek(descriptor, 0, os.SEEK_CUR)
        return positions

    first, second = run_in_children(append_records, zip(mounts, (b"a", b"b"), strict=True))
    data = (mounts[0] / "log").read_bytes()
    assert len(data) == 2 * record_size * record_count
    for record, position in (first | second).items():
        kernel_offset, offset = position - record_size, data.index(record)
        assert kernel_offset <= offset and record[:1] not in data[kernel_offset:offset]


def test_a_store_changes_the_modification_time_by_msync(mounts):
    with open_descriptor(mounts[0] / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.ftruncate(descriptor, BLOCK_SIZE)
        os.utime(descriptor, (1000, 1000))
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0] = 1
            mapping.flush()
            assert all((mount / "file").stat().st_mtime > 1000 for mount in mounts)
