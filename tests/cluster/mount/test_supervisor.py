"""The supervisor of a mount invalidates its pages while it is paused, and after its death."""

import contextlib
import fcntl
import mmap
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, run_command, wait_until
from networked_cluster import NetworkedCluster, enter_namespace
from system_calls import BLOCK_SIZE, in_each_kernel_mode, open_descriptor, requires_root
from test_mappings import is_loadable, map_file, write_synced
from test_page_cache import count_faults_of_mapping


def load_byte(mapping, offset):
    """Loads in the kernel, so that a page fault blocks only the calling thread. Returns None if the fault fails."""
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy, memoryview(mapping)[offset : offset + 1] as view:
        with contextlib.suppress(OSError):
            copy.write(view)
        return os.pread(copy.fileno(), 1, 0) or None


def load_after_write_during_pause(cluster, mounts, mapping, offsets):
    """Pauses the first mount, writes b"n" at each offset through the second, and returns what `mapping` then shows."""
    with ThreadPoolExecutor(len(offsets)) as pool, cluster.pause_mount(mounts[0]):
        for offset in offsets:
            write_synced(mounts[1] / "file", offset, b"n")
        loads = [pool.submit(load_byte, mapping, offset) for offset in offsets]
        time.sleep(0.3)
    return {load.result() for load in loads}


@in_each_kernel_mode
def test_the_mapping_of_a_paused_mount_shows_no_old_byte(cluster, mounts):
    size = 16 * MIB
    (mounts[1] / "file").write_bytes(b"o" * size)
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        mapping.madvise(mmap.MADV_RANDOM)
        for position in range(2):
            # These separate pages need more records than the shared memory has at first.
            offsets = range(position, size, 8 * BLOCK_SIZE)
            assert {mapping[offset] for offset in offsets} == set(b"o")
            assert load_after_write_during_pause(cluster, mounts, mapping, offsets[::73]) == {b"n"}


def list_supervisors(mount_process):
    """Returns the process ids of the mount's children."""
    process_ids = []
    for thread in Path(f"/proc/{mount_process.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_ids += map(int, (thread / "children").read_text().split())
    return process_ids


def test_a_killed_supervisor_is_replaced(cluster, mounts):
    process = cluster.mount_processes[mounts[0]]
    (mounts[1] / "file").write_bytes(b"o")
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        killed_ids = set()
        for _ in range(3):
            (supervisor_id,) = list_supervisors(process)
            os.kill(supervisor_id, signal.SIGKILL)
            killed_ids.add(supervisor_id)
            wait_until(lambda: set(list_supervisors(process)) - killed_ids)
        assert mapping[:] == b"o"
        assert load_after_write_during_pause(cluster, mounts, mapping, [0]) == {b"n"}


def test_the_pages_behind_the_dirty_pages_of_a_paused_mount_show_no_old_byte(cluster, mounts):
    size = 8 * MIB
    (mounts[1] / "file").write_bytes(b"o" * size)
    # The close fails, because the stores are lost with their lease.
    with contextlib.suppress(OSError), map_file(mounts[0] / "file") as (_, mapping):
        assert mapping[:] == b"o" * size
        mapping[: 100 * BLOCK_SIZE] = b"s" * 100 * BLOCK_SIZE
        offsets = [0, BLOCK_SIZE, 99 * BLOCK_SIZE, 100 * BLOCK_SIZE, MIB, size - 1]
        values = load_after_write_during_pause(cluster, mounts, mapping, offsets)
    assert values <= {b"n", None}


def test_the_holder_of_a_lost_lock_cannot_store_while_its_mount_is_paused(cluster, mounts):
    first, second = mounts
    (first / "file").write_bytes(b"old")
    with (
        contextlib.suppress(OSError),
        open_descriptor(first / "lock", os.O_CREAT | os.O_RDWR) as lock,
        open_descriptor(second / "lock", os.O_RDWR) as other_lock,
        open_descriptor("/dev/zero", os.O_RDONLY) as zeros,
        map_file(first / "file") as (_, mapping),
        ThreadPoolExecutor(1) as pool,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        mapping[:] = b"own"
        with cluster.pause_mount(first):
            fcntl.flock(other_lock, fcntl.LOCK_EX)
            store = pool.submit(os.readv, zeros, [mapping])
            time.sleep(0.3)
    assert (second / "file").read_bytes() == b"own"
    assert isinstance(store.exception(), OSError)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_the_mapping_of_a_mount_that_has_ended_shows_no_old_byte(cluster, mounts, signal_number):
    first, second = mounts
    (second / "file").write_bytes(b"o")
    with open(first / "file", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    with mapping:
        assert mapping[:] == b"o"
        cluster.mount_processes[first].send_signal(signal_number)
        cluster.mount_processes[first].wait(30)
        write_synced(second / "file", 0, b"n")
        assert not is_loadable(mapping)


def test_a_running_mount_keeps_its_pages_for_longer_than_a_lease(mounts):
    (mounts[1] / "file").write_bytes(bytes(MIB))
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert count_faults_of_mapping(mapping) > 0

        def count_faults_after_lease_term():
            time.sleep(3.5)
            return count_faults_of_mapping(mapping)

        # Load can delay the renewals in only some of the attempts.
        assert any(count_faults_after_lease_term() == 0 for _ in range(5))


@requires_root
@pytest.mark.slow
def test_a_cut_off_mount_shows_no_old_byte_of_a_huge_mapping(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create(servers=6)
    writer = cluster.mount()
    client_command = cluster.client_command
    cluster.client_command = [
        *enter_namespace(cluster.hub),
        "setpriv",
        "--regid=4321",
        "--clear-groups",
        client_command[-1],
    ]
    reader = cluster.mount()
    cluster.client_command = client_command
    size = 12 << 30
    (writer / "file").touch()
    os.truncate(writer / "file", size)
    with open_descriptor(reader / "file", os.O_RDONLY) as descriptor:
        mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    assert not any(mapping[MIB - 1 :: MIB])
    rules = "table inet cut { chain output { type filter hook output priority 0; meta skgid 4321 drop; }; }"
    run_command(*enter_namespace(cluster.hub), "nft", rules)
    with open_descriptor(writer / "file", os.O_WRONLY) as descriptor, open(os.memfd_create("copy"), "r+b", 0) as copy:
        os.pwrite(descriptor, b"n", size - 1)
        heal = threading.Timer(0.1, run_command, [*enter_namespace(cluster.hub), "nft", "delete table inet cut"])
        heal.start()
        with memoryview(mapping) as view:
            copy.write(view[-1:])  # A page fault that fails gives EFAULT here, not SIGBUS.
        heal.join()
        mapping.close()
        assert os.pread(copy.fileno(), 1, 0) == b"n"
