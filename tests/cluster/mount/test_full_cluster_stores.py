"""On a full cluster, a store to a mapping either survives or faults."""

import contextlib
import errno
import multiprocessing
import os
import shutil
import time

import pytest
from harness import KIB, MIB, make_data
from system_calls import expect_errno
from test_mappings import map_file
from test_mount_upgrade import upgrade_mount
from test_space import fill


@pytest.fixture
def small_cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    return cluster


def store_bytes(mapping):
    """Returns the number of stored bytes. A page fault that fails gives EFAULT or a short count here, not SIGBUS."""
    with open(os.memfd_create("source"), "w+b", buffering=0) as source:
        source.write(b"s" * MIB)
        for offset in range(0, len(mapping), MIB):
            try:
                length = os.preadv(source.fileno(), [memoryview(mapping)[offset : offset + MIB]], 0)
            except OSError as error:
                assert error.errno == errno.EFAULT
                length = 0
            if length < MIB:
                return offset + length
    return len(mapping)


@pytest.mark.parametrize("has_earlier_stores", [False, True])
def test_stores_to_written_pages_survive_on_a_full_cluster(small_cluster, has_earlier_stores):
    mount, other, size = small_cluster.mount(), small_cluster.mount(), 8 * MIB
    earlier_size = size // 2 if has_earlier_stores else 0
    (mount / "file").write_bytes(b"o" * size)
    with map_file(mount / "file") as (_, mapping):
        mapping[:earlier_size] = b"s" * earlier_size
        fill([other], "large", 10 * MIB)
        stored_size = store_bytes(mapping)
        mapping.flush()
    assert (other / "file").read_bytes().count(b"s") == max(earlier_size, stored_size)


@pytest.mark.slow
def test_a_file_that_is_open_for_stores_can_be_copied_from_a_full_cluster(small_cluster, tmp_path):
    mount, other, data = small_cluster.mount(), small_cluster.mount(), make_data(20 * MIB, seed=1)
    (mount / "file").write_bytes(data)
    fill([other], "large", 10 * MIB)
    with open(other / "rest", "wb", buffering=0) as file:
        for length in (64 * KIB, 1):
            with expect_errno(errno.ENOSPC):
                while True:
                    file.write(bytes(length))
                    os.fsync(file)
    with open(mount / "file", "r+b") as file, open(tmp_path / "sent", "wb") as target:
        assert os.sendfile(target.fileno(), file.fileno(), 0, len(data)) == len(data)
        shutil.copyfile(mount / "file", tmp_path / "copied")
        assert [hash((tmp_path / name).read_bytes()) for name in ("sent", "copied")] == [hash(data)] * 2


def test_stores_to_pages_from_before_an_upgrade_survive_on_a_full_cluster(small_cluster):
    mount, other, size = small_cluster.mount(), small_cluster.mount(), 2 * MIB
    (mount / "file").write_bytes(b"o" * size)
    with map_file(mount / "file") as (_, mapping):
        assert mapping[:] == b"o" * size
        upgrade_mount(mount)
        # The credit of the earlier program lapses only after 25 s, and delays the refusal until then.
        with contextlib.suppress(OSError), open(other / "large", "wb", buffering=0) as file:
            while True:
                file.write(bytes(MIB))
        stored_size = store_bytes(mapping)
        mapping.flush()
    assert (other / "file").read_bytes().count(b"s") == stored_size


def test_an_upgrade_that_gets_no_credit_for_its_pages_drops_them(small_cluster):
    mount, other = small_cluster.mount(), small_cluster.mount()
    statistics = os.statvfs(mount)
    size = statistics.f_bavail * statistics.f_frsize // 3 // MIB * MIB
    (mount / "file").write_bytes(b"o" * size)
    with map_file(mount / "file") as (_, mapping):
        assert mapping[:] == b"o" * size
        mapping[:MIB] = b"s" * MIB
        time.sleep(1.5)  # The manager learns of the reservation with the next renewal.
        upgrade_mount(mount)
        with contextlib.suppress(OSError), open(other / "large", "wb", buffering=0) as file:
            while True:
                file.write(bytes(MIB))
        stored_size = store_bytes(mapping)
        mapping.flush()
    assert (other / "file").read_bytes().count(b"s") == max(MIB, stored_size)


def test_stores_that_fill_the_cluster_survive(small_cluster):
    mount, size = small_cluster.mount(), 512 * MIB
    (mount / "file").touch()
    os.truncate(mount / "file", size)
    with map_file(mount / "file") as (_, mapping):
        stored_size = store_bytes(mapping)
        mapping.flush()
    assert 64 * MIB < stored_size < size
    assert (small_cluster.mount() / "file").read_bytes().count(b"s") == stored_size


@pytest.mark.parametrize("keeps_loading", [False, True])
def test_the_credit_for_loaded_pages_blocks_no_other_writer(small_cluster, keeps_loading):
    mount, other = small_cluster.mount(), small_cluster.mount()
    statistics = os.statvfs(mount)
    size = statistics.f_bavail * statistics.f_frsize * 2 // 5 // MIB * MIB
    (mount / "data").write_bytes(bytes(size))
    context = multiprocessing.get_context("fork")
    has_loaded = context.Event()

    def load_pages():
        with map_file(mount / "data") as (_, mapping):
            while True:
                assert not any(mapping[::4096])
                has_loaded.set()
                time.sleep(0.01 if keeps_loading else 1000)

    reader = context.Process(target=load_pages)
    reader.start()
    try:
        assert has_loaded.wait(60)
        (other / "output").write_bytes(bytes(size))
        assert reader.is_alive()
    finally:
        reader.kill()
        reader.join()
