"""Open bugs that docs/user/guarantees.md and other pages list as limits. Each test asserts the promised behaviour."""

import contextlib
import mmap
import os
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import KIB, MIB, kill_processes, make_data, run_command, wait_until
from known_issue import expect_known_failure, mark_known_issue
from networked_cluster import NetworkedCluster, enter_namespace
from system_calls import (
    open_descriptor,
    requires_root,
    transfer_asynchronously,
)
from test_limits import create_slow_cluster, run_writers
from test_mapping_races import requires_x86_64
from test_metadata_recovery import back_up
from test_space import get_used_bytes


def read_mapping(mapping):
    """Lets the kernel load from `mapping`, so that a page fault releases the GIL and cannot raise SIGBUS."""
    with open(os.memfd_create("copy"), "wb", buffering=0) as copy:
        return os.pread(copy.fileno(), copy.write(mapping), 0)


def call_after_write_during_pause(cluster, paused_mount, path, data, function):
    """Writes `data` to `path` while `paused_mount` is paused, and then calls `function`, which may wait for it."""
    with ThreadPoolExecutor() as pool:
        cluster.mount_processes[paused_mount].send_signal(signal.SIGSTOP)
        try:
            with open_descriptor(path, os.O_WRONLY) as writer:
                os.write(writer, data)
            call = pool.submit(function)
            wait([call], timeout=2)
        finally:
            cluster.mount_processes[paused_mount].send_signal(signal.SIGCONT)
        return call.result()


def measure_duration(function, *arguments):
    """Returns the seconds until `function` returns or raises OSError."""
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        function(*arguments)
    return time.monotonic() - start_time


def test_a_mapping_on_a_paused_mount_shows_no_old_bytes(cluster, mounts):
    first, second = mounts
    (second / "file").write_bytes(b"old")
    with open(second / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        read_mapping(mapping)
        data = call_after_write_during_pause(cluster, second, first / "file", b"new", lambda: read_mapping(mapping))
        with expect_known_failure():
            assert data == b"new"


@requires_x86_64
@mark_known_issue("an asynchronous read on a paused mount returns a false end of a file that is open for writing")
def test_an_asynchronous_read_of_a_writable_file_on_a_paused_mount_sees_an_extension(cluster, mounts):
    first, second = mounts
    (first / "file").write_bytes(b"old")
    with open_descriptor(second / "file", os.O_RDWR | os.O_DIRECT) as reader:

        def read_extension():
            return transfer_asynchronously(reader, False, bytearray(100), 3)

        with expect_known_failure():
            assert call_after_write_during_pause(cluster, second, first / "file", b"old new", read_extension) == 4


@requires_root
@requires_x86_64
@mark_known_issue("an asynchronous read on a cut-off mount returns a false end of a read-only file")
def test_an_asynchronous_read_on_a_cut_off_mount_sees_an_extension(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create(servers=6)
    writer = cluster.mount()
    run_in_hub = enter_namespace(cluster.hub)
    cluster.client_command = [*run_in_hub, "setpriv", "--regid=4321", "--clear-groups", cluster.client_command[-1]]
    reader = cluster.mount()
    (writer / "file").write_bytes(b"old")
    with ThreadPoolExecutor() as pool, open_descriptor(reader / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
        assert transfer_asynchronously(descriptor, False, bytearray(100), 0) == 3
        rules = "table inet cut { chain output { type filter hook output priority 0; meta skgid 4321 drop; }; }"
        run_command(*run_in_hub, "nft", rules)
        try:
            with open(writer / "file", "ab") as file:
                file.write(b" new")
            call = pool.submit(transfer_asynchronously, descriptor, False, bytearray(100), 3)
            wait([call], timeout=2)
        finally:
            run_command(*run_in_hub, "nft", "delete table inet cut")
        byte_count = call.result()
    assert byte_count in (0, 4)
    with expect_known_failure():
        assert byte_count == 4


@mark_known_issue("after a power cut, one paused server delays the first call by up to 20 s", is_race=True)
def test_a_paused_server_delays_the_first_call_after_a_power_cut_by_at_most_5_seconds(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    mount = cluster.mount()
    cluster.kill_servers(*range(5))
    cluster.run_cluster_command("start", "--server", 0)
    cluster.signal_server(0, signal.SIGSTOP)
    try:
        for server_id in range(1, 5):
            cluster.run_cluster_command("start", "--server", server_id)
        duration = measure_duration((mount / "directory").mkdir)
    finally:
        cluster.signal_server(0, signal.SIGCONT)
    with expect_known_failure():
        assert duration < 5 + 3  # The mount's lease from before the power cut adds 3 s.


@mark_known_issue("after one loss at 75% of the drives' bandwidth, reads take 4 to 10 s", is_race=True)
def test_a_loss_under_high_load_delays_reads_by_at_most_2_seconds(prepare_cluster):
    server_count, drive_bandwidth, read_size, file_size = 24, 2 * MIB, 128 * KIB, 192 * MIB
    cluster = prepare_cluster()
    cluster.create("--set", "layout.piece_size=128KiB", servers=server_count, drive_size="64MiB")
    mount = cluster.mount()
    (mount / "file").write_bytes(make_data(file_size, 1))
    for server_id in range(server_count):
        path = cluster.directory / f"config/server-{server_id}.toml"
        path.write_text(
            re.sub(r"(?m)^drive_bandwidth = .*", f'drive_bandwidth = "{drive_bandwidth}"', path.read_text())
        )
        cluster.signal_server(server_id, signal.SIGHUP)
    generator, interval = random.Random(1), read_size / (0.75 * server_count * drive_bandwidth)

    def measure_longest_read(descriptor, duration):
        def read_range(offset, scheduled_time):
            os.pread(descriptor, read_size, offset)
            return time.monotonic() - scheduled_time

        start_time, reads = time.monotonic(), []
        with ThreadPoolExecutor(512) as pool:
            for index in range(int(duration / interval)):
                scheduled_time = start_time + index * interval
                time.sleep(max(0, scheduled_time - time.monotonic()))
                reads.append(pool.submit(read_range, generator.randrange(0, file_size, read_size), scheduled_time))
        return max(read.result() for read in reads)

    with open_descriptor(mount / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
        healthy_duration = measure_longest_read(descriptor, 5)
        cluster.kill_servers(server_count - 1)
        with expect_known_failure():
            assert measure_longest_read(descriptor, 25) < healthy_duration + 2


@mark_known_issue("fsync waits for everything that other clients have buffered for the file", is_race=True)
def test_an_fsync_beside_another_mounts_stream_takes_at_most_5_seconds(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "512KiB", servers=6)
    first, second = cluster.mount(), cluster.mount()
    with (
        open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT) as header,
        open_descriptor(second / "file", os.O_WRONLY) as stream,
    ):
        os.pwrite(stream, bytes(16 * MIB), MIB)
        os.pwrite(header, b"header", 0)
        duration = measure_duration(os.fsync, header)
    with expect_known_failure():
        assert duration < 5


@mark_known_issue("`ls -l` waits for a commit of each file that another mount is writing", is_race=True)
def test_a_listing_of_files_that_are_being_written_takes_at_most_5_seconds(prepare_cluster):
    cluster = create_slow_cluster(prepare_cluster)
    first, second = cluster.mount(), cluster.mount()
    with run_writers(first, 128, duration=20):
        time.sleep(3)  # The writers fill the mount's memory.
        duration = measure_duration(run_command, "ls", "-l", second)
    with expect_known_failure():
        assert duration < 5


@mark_known_issue("after a backup, the stripes that compaction has replaced stay although their file is deleted")
def test_a_deleted_file_frees_its_space_after_a_backup_and_a_compaction(cluster):
    cluster.run_client_command("config set", "compaction.quiet_period", "1h")
    mount = cluster.mount()
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        for seed in range(20):
            os.write(descriptor, make_data(100, seed))
            os.fsync(descriptor)
    back_up(cluster)
    cluster.run_client_command("config set", "compaction.quiet_period", "1s")
    wait_until(lambda: len(cluster.locate("/file")) == 1)
    (mount / "file").unlink()
    with expect_known_failure():
        wait_until(lambda: get_used_bytes(cluster) == 0, timeout=15)


@mark_known_issue("the space of a killed writer's deleted file returns after 5 minutes instead of 3 s")
def test_the_space_of_a_killed_writers_file_returns_when_it_is_deleted(cluster, mounts):
    with contextlib.suppress(OSError), open_descriptor(mounts[0] / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        os.write(descriptor, make_data(8 * MIB, 1))
        os.fsync(descriptor)
        wait_until(lambda: get_used_bytes(cluster) > 0)
        time.sleep(2)  # A renewal of the session reports the file as open.
        kill_processes([cluster.mount_processes[mounts[0]].pid])
    (mounts[1] / "file").unlink()
    with expect_known_failure():
        wait_until(lambda: get_used_bytes(cluster) == 0, timeout=20)
