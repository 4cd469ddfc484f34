"""A full cluster refuses writes cleanly, and the space of dead data comes back."""

import errno
import itertools
import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, MIB, kill_processes, make_data, wait_until
from system_calls import BLOCK_SIZE, open_descriptor, transfer_asynchronously
from test_mapping_races import requires_x86_64

MAX_CALL_SECONDS = 10
MAX_RAW_BYTES_PER_LIVE_BYTE = 1.7  # See docs/design/space.md.
PATTERN = make_data(11 * MIB, 1)


def get_contents(name, size):
    offset = random.Random(name).randrange(MIB)
    return PATTERN[offset : offset + size]


def write_until_refused(path, data):
    """Returns the number of bytes that write() accepted. Only write() may fail, and only with ENOSPC."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    size = 0
    while size < len(data):
        start = time.monotonic()
        try:
            size += os.write(descriptor, data[size : size + MIB])
        except OSError as error:
            assert error.errno == errno.ENOSPC
            break
        finally:
            assert time.monotonic() - start < MAX_CALL_SECONDS
    os.fsync(descriptor)
    os.close(descriptor)
    return size


def fill(mounts, prefix, file_size):
    """Writes files through each of `mounts` at once until ENOSPC, and returns their sizes by name."""
    sizes = {}

    def write_files(writer_index, mount):
        for index in itertools.count():
            name = f"{prefix}-{writer_index}-{index}"
            sizes[name] = write_until_refused(mount / name, get_contents(name, file_size))
            if sizes[name] < file_size:
                return

    with ThreadPoolExecutor(len(mounts)) as pool:
        list(pool.map(write_files, itertools.count(), mounts))
    return sizes


def check_files(mount, sizes):
    for name, size in sizes.items():
        assert (mount / name).read_bytes() == get_contents(name, size), name


def get_used_bytes(cluster):
    return cluster.get_status()["capacity"]["used_raw_bytes"]


def destroy_and_recover(cluster, *server_ids):
    cluster.destroy_servers(*server_ids)
    for server_id in server_ids:
        cluster.wait_for_state(server_id, "out")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("server_count", [7, 12])
def test_a_full_cluster_refuses_writes_and_still_deletes_and_rebuilds(prepare_cluster, server_count):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", servers=server_count, drive_size="64MiB")
    mounts = [cluster.mount() for _ in range(3)]
    sizes = fill(mounts, "first", 10 * MIB)
    full_bytes = sum(sizes.values())
    assert server_count < 12 or full_bytes >= server_count * 64 * MIB / 2

    for name in list(sizes)[::2]:
        (mounts[0] / name).unlink()
        del sizes[name]
    sizes |= fill(mounts[1:2], "second", 10 * MIB)
    assert sum(sizes.values()) >= 0.9 * full_bytes

    destroy_and_recover(cluster, 0, 1)
    cluster.destroy_servers(2, 3)
    check_files(cluster.mount(), sizes)


def test_tiny_files_fill_the_last_space(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(drive_size="64MiB")
    mounts = [cluster.mount() for _ in range(2)]
    sizes = fill(mounts[:1], "large", 10 * MIB)
    for name in list(sizes)[:2]:
        (mounts[0] / name).unlink()
        del sizes[name]
    tiny_sizes = fill(mounts * 8, "tiny", 100)
    # The deletions free 25 MiB of raw space. Each tiny file takes 12 KiB.
    assert len(tiny_sizes) * 12 * KIB >= 24 * MIB
    sizes |= tiny_sizes
    check_files(mounts[0], sizes)


def test_space_returns_after_overwrites_truncation_and_deletion(cluster):
    path = cluster.mount() / "file"
    expected = bytearray(make_data(32 * MIB, 1))
    path.write_bytes(expected)
    generator = random.Random(1)
    with open(path, "r+b", buffering=0) as file:
        for length in [3 * MIB] * 30 + [4 * KIB] * 1000:
            offset = generator.randrange(len(expected) - length)
            expected[offset : offset + length] = generator.randbytes(length)
            os.pwrite(file.fileno(), expected[offset : offset + length], offset)
            os.fsync(file.fileno())
    modification_time = path.stat().st_mtime_ns
    wait_until(lambda: get_used_bytes(cluster) <= MAX_RAW_BYTES_PER_LIVE_BYTE * len(expected))
    assert path.read_bytes() == expected
    assert path.stat().st_mtime_ns == modification_time

    os.truncate(path, MIB)
    wait_until(lambda: get_used_bytes(cluster) <= MAX_RAW_BYTES_PER_LIVE_BYTE * MIB)
    assert path.read_bytes() == expected[:MIB]
    cluster.run_client_command("fsck")
    path.unlink()
    wait_until(lambda: get_used_bytes(cluster) == 0)


def test_the_uncommitted_stripes_of_a_killed_client_are_collected(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "2MiB")
    mount = cluster.mount()
    descriptor = os.open(mount / "aborted", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, make_data(64 * MIB, 1))
    kill_processes([cluster.mount_processes[mount].pid])
    with pytest.raises(OSError):
        os.close(descriptor)
    wait_until(lambda: get_used_bytes(cluster) > 0)
    os.truncate(cluster.mount() / "aborted", 0)
    wait_until(lambda: get_used_bytes(cluster) == 0, timeout=90)


def test_the_space_of_a_killed_writers_file_returns_when_it_is_truncated(cluster, mounts):
    descriptor = os.open(mounts[0] / "partial", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, make_data(8 * MIB, 1))
    os.fsync(descriptor)
    wait_until(lambda: get_used_bytes(cluster) > 0)
    time.sleep(2)  # A renewal of the session reports the file as open.
    kill_processes([cluster.mount_processes[mounts[0]].pid])
    with pytest.raises(OSError):
        os.close(descriptor)
    os.truncate(mounts[1] / "partial", 0)
    wait_until(lambda: get_used_bytes(cluster) == 0, timeout=20)


def test_redundancy_returns_after_losses_leave_fewer_servers_than_a_stripe_has_pieces(cluster):
    mount = cluster.mount()
    sizes = {name: write_until_refused(mount / name, get_contents(name, 10 * MIB)) for name in "abcd"}
    for server_ids in [(0, 1), (2, 3), (4,)]:
        destroy_and_recover(cluster, *server_ids)
    cluster.destroy_servers(5, 6)
    check_files(cluster.mount(), sizes)


def test_a_write_after_a_refusal_and_a_deletion_waits_for_the_freed_space(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(drive_size="64MiB")
    mount = cluster.mount()
    names = list(fill([mount], "large", 10 * MIB))
    for index, name in enumerate(names[:3]):
        fill([mount], f"rest-{index}", MIB)
        (mount / name).unlink()
        assert write_until_refused(mount / name, get_contents(name, 5 * MIB)) == 5 * MIB


def test_fallocate_refuses_more_than_is_available(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    mount = cluster.mount()
    total_bytes = os.statvfs(mount).f_blocks * os.statvfs(mount).f_frsize
    with open(mount / "first", "wb", buffering=0) as first, open(mount / "second", "wb", buffering=0) as second:
        first.write(bytes(total_bytes * 2 // 3))
        os.fsync(first.fileno())
        wait_until(lambda: os.statvfs(mount).f_bavail < os.statvfs(mount).f_blocks // 2)
        os.posix_fallocate(first.fileno(), 0, total_bytes * 3 // 4)
        with pytest.raises(OSError) as raised:
            os.posix_fallocate(second.fileno(), 0, total_bytes // 2)
        assert raised.value.errno == errno.ENOSPC
        assert os.fstat(second.fileno()).st_size == 0
        first.truncate(0)
        os.posix_fallocate(second.fileno(), 0, total_bytes // 2)


def test_a_full_cluster_of_five_servers_with_two_lost_drives_rebuilds_a_server(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", servers=5, drives=2, drive_size="64MiB")
    for server in cluster.get_servers()[:2]:
        drive = Path(server["drives"][0])
        # The replacement is atomic, because the server would create a missing drive file again.
        link = drive.with_suffix(".link")
        link.symlink_to(drive.parent)
        link.replace(drive)
    wait_until(lambda: all(server["drives"][0]["state"] != "up" for server in cluster.get_status()["servers"][:2]))
    cluster.wait_until_healthy()
    mount = cluster.mount()
    with pytest.raises(OSError, match="No space left"):
        for index in range(1000):
            (mount / str(index)).write_bytes(bytes(2 * MIB))
    cluster.wait_until_healthy()
    cluster.kill_servers(3)
    cluster.wait_for_state(3, "out")

    def count_degraded_stripes():
        stripes = cluster.get_status()["stripes"]
        return stripes["one_piece_lost"] + stripes["two_pieces_lost"]

    wait_until(lambda: count_degraded_stripes() == 0, timeout=120)


@pytest.mark.parametrize("flags", [0, os.O_DSYNC, os.O_APPEND], ids=["buffered", "synchronous", "append"])
def test_a_vectored_write_that_fills_the_cluster_stores_exactly_its_short_count(prepare_cluster, flags):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    writer, reader = cluster.mount(), cluster.mount()
    vectors = [PATTERN[index : index + 300 * KIB + 1] for index in range(1024)]
    with open(os.open(writer / "file", os.O_CREAT | os.O_WRONLY | flags), "wb", buffering=0) as file:
        file.write(b"head")
        count = os.writev(file.fileno(), vectors)
        os.fsync(file.fileno())
    assert 0 < count < sum(map(len, vectors))
    assert hash((reader / "file").read_bytes()) == hash(b"head" + b"".join(vectors)[:count])


@requires_x86_64
@pytest.mark.slow
def test_an_asynchronous_write_that_fills_the_cluster_tears_no_block(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    mount, length = cluster.mount(), 48 * MIB
    (mount / "spare").write_bytes(bytes(16 * MIB))
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY | os.O_DIRECT) as descriptor:
        os.ftruncate(descriptor, 2 * length)
        fill([mount], "large", 10 * MIB)
        (mount / "spare").unlink()
        with mmap.mmap(-1, length) as buffer:
            buffer[:] = b"n" * length
            transfer_asynchronously(descriptor, True, buffer, 512)
    data = (mount / "file").read_bytes()
    counts = {data.count(b"n", start, start + BLOCK_SIZE) for start in range(BLOCK_SIZE, length, BLOCK_SIZE)}
    assert counts <= {0, BLOCK_SIZE}


def test_a_full_cluster_refuses_a_write_within_5_seconds_after_a_server_returns(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    mount = cluster.mount()
    fill([mount], "large", 10 * MIB)
    cluster.kill_servers(5)
    cluster.wait_for_state(5, "down")
    cluster.run_cluster_command("start", "--server", 5)
    cluster.wait_for_state(5, "up")
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        for _ in range(2):
            start_time = time.monotonic()
            try:
                os.write(descriptor, bytes(MIB))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            assert time.monotonic() - start_time < 5


def test_a_small_seventh_server_lowers_no_available_space_in_a_shrunken_cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=8)
    mount = cluster.mount()
    data = make_data(8 * MIB, 0)
    for index in range(60):
        (mount / str(index)).write_bytes(data)
    for server_id in (7, 6):
        cluster.run_client_command("drain", "--server", server_id, "--timeout", "120s")
        cluster.run_client_command("remove", "--server", server_id)
    old_total_bytes = cluster.get_status()["capacity"]["usable_bytes"]
    wait_until(lambda: cluster.get_status()["capacity"]["available_bytes"] > 64 * MIB)
    cluster.run_cluster_command("add", "--servers", 1, "--drive-size", "64MiB")
    wait_until(lambda: cluster.get_status()["capacity"]["usable_bytes"] > old_total_bytes)
    assert cluster.get_status()["capacity"]["available_bytes"] > 64 * MIB
