"""`dcfs mount --upgrade` replaces the program of a mount, and no call fails."""

import contextlib
import errno
import fcntl
import functools
import itertools
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, MIB, make_data, run_command, run_dcfs, wait_until
from system_calls import (
    BLOCK_SIZE,
    HAS_SYNCFS,
    expect_errno,
    in_each_kernel_mode,
    open_descriptor,
    requires_root,
    run_in_children,
    sync_file_system,
    try_lock,
)
from test_cached_sizes import check_appends_after_racing_shrinks
from test_mapping_races import requires_x86_64
from test_mappings import map_file, repeat_for, run_concurrently, write_synced
from test_split_calls import FILE_SIZE, StallingBuffer
from test_supervisor import list_supervisors, load_after_write_during_pause


def upgrade_mount(mount_point):
    run_dcfs("mount", "--upgrade", mount_point)


@contextlib.contextmanager
def upgrade_continuously(*mount_points, interval=0.05):
    """Upgrades the mounts in turn, at least once, from another process."""
    script = f"""trap is_stopped=1 USR1; echo
        while true; do
            for path; do "$0" mount --upgrade "$path" || exit 1; sleep {interval}; done
            [ -z "$is_stopped" ] || exit 0
        done"""
    with subprocess.Popen(["sh", "-c", script, DCFS, *mount_points], stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        try:
            yield
        finally:
            process.send_signal(signal.SIGUSR1)
    assert process.returncode == 0


def count_descriptors(process_id):
    listing = run_command("ls", "-l", f"/proc/{process_id}/fd", check=False).stdout
    return {name: listing.count(name) for name in ("/dev/fuse", "/dev/loop", "memfd:dcfs", "pipe:", "mnt:")}


def is_locked(path, lock_function):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        return not try_lock(lambda: lock_function(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB))


@in_each_kernel_mode
def test_the_process_runs_the_program_of_the_command_and_leaks_nothing(cluster, tmp_path):
    mount = cluster.mount()
    process = cluster.mount_processes[mount]
    initial_counts = count_descriptors(process.pid)
    program = Path(shutil.copy(DCFS, tmp_path))
    for _ in range(3):
        run_command(program, "mount", "--upgrade", mount)
    assert program.samefile(f"/proc/{process.pid}/exe")
    program.unlink()
    assert Path(f"/proc/{process.pid}/comm").read_text() == "dcfs\n"
    wait_until(lambda: len(list_supervisors(process)) == 1)
    assert count_descriptors(process.pid) == initial_counts
    process.terminate()
    assert process.wait(30) == 0
    assert str(mount) not in Path("/proc/mounts").read_text()


def test_a_background_mount_is_upgraded_and_unmounted(cluster):
    mount, log = cluster.directory / "background", cluster.directory / "logs/background.log"
    mount.mkdir()
    run_dcfs("mount", "--config", cluster.config, "--log", log, "-o", "unprivileged", mount)
    try:
        with open(mount / "file", "wb", buffering=0) as file:
            for _ in range(2):
                upgrade_mount(mount)
                file.write(b"a")
        assert (mount / "file").read_bytes() == b"aa"
    finally:
        run_command("fusermount3", "-u", mount)
    wait_until(lambda: "the kernel has closed the connection" in log.read_text())


@in_each_kernel_mode
def test_descriptors_and_unlinked_files_stay_valid(mounts):
    first, second = mounts
    data = make_data(3 * MIB + 1, 0)
    with open(first / "file", "ab", buffering=0) as file, open(first / "unlinked", "w+b", buffering=0) as unlinked:
        (first / "unlinked").unlink()
        for _ in range(2):
            assert file.write(data) == unlinked.write(data) == len(data)
            upgrade_mount(first)
        time.sleep(2)  # Several renewals, after which the shard would purge an inode that they omit.
        assert os.pread(unlinked.fileno(), 3 * len(data), 0) == 2 * data
    assert (second / "file").read_bytes() == 2 * data


def test_mappings_keep_their_stores_and_stay_coherent(cluster, mounts):
    first, second = mounts
    for name in ("file", "dirty"):
        (second / name).write_bytes(b"o")
    with (
        open(first / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        map_file(first / "dirty") as (_, dirty_mapping),
    ):
        # A fork and its close of the descriptors would write the store back, so the command starts first.
        command = ["sh", "-c", 'echo; read line; exec "$0" mount --upgrade "$1"', DCFS, first]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as upgrade:
            upgrade.stdout.readline()
            assert mapping[:] == b"o"
            dirty_mapping[:] = b"s"
        assert upgrade.returncode == 0
        assert (second / "dirty").read_bytes() == b"s"
        write_synced(second / "file", 0, b"m")
        assert mapping[:] == b"m"
        assert load_after_write_during_pause(cluster, mounts, mapping, [0]) == {b"n"}


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf], ids=["flock", "fcntl"])
def test_locks_and_their_waiters_continue(mounts, lock_function):
    first, second = mounts
    with (
        ThreadPoolExecutor(1) as pool,
        open_descriptor(second / "lock", os.O_CREAT | os.O_RDWR) as waiter,
        open_descriptor(first / "lock", os.O_RDWR) as holder,
    ):
        lock_function(holder, fcntl.LOCK_EX)
        acquisition = pool.submit(lock_function, waiter, fcntl.LOCK_EX)
        for mount in 2 * mounts:
            upgrade_mount(mount)
        assert not acquisition.done()
        lock_function(holder, fcntl.LOCK_UN)
        acquisition.result(30)
        assert is_locked(first / "lock", lock_function)
        upgrade_mount(second)
    wait_until(lambda: not is_locked(first / "lock", lock_function))


def test_a_log_that_two_mounts_append_to_blocks_no_upgrade(mounts):
    def append_records(mount, is_stopped):
        with open_descriptor(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
            for count in itertools.count():
                if is_stopped.wait(0.02):
                    return count
                assert os.write(descriptor, bytes(100)) == 100

    is_stopped = threading.Event()
    with ThreadPoolExecutor(8) as pool:
        counts = [pool.submit(append_records, mount, is_stopped) for mount in 4 * mounts]
        try:
            for _ in range(3):
                time.sleep(0.5)
                upgrade_mount(mounts[0])
        finally:
            is_stopped.set()
    assert (mounts[0] / "log").stat().st_size == 100 * sum(count.result() for count in counts)


def test_a_signal_interrupts_a_lock_wait_that_an_upgrade_has_passed_on(mounts):
    with open_descriptor(mounts[0] / "lock", os.O_CREAT | os.O_RDWR) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with upgrade_continuously(mounts[1]):
            result = run_command("flock", "-w1", "-E7", mounts[1] / "lock", "true", check=False, timeout=30)
    assert result.returncode == 7


def test_a_directory_stream_continues_after_its_earlier_names_are_removed(mounts):
    first, second = mounts
    names = [f"{index:04}{'x' * 240}" for index in range(400)]
    for name in names:
        (second / name).touch()
    with os.scandir(first) as stream:
        listed_names = [next(stream).name for _ in range(50)]
        for name in listed_names:
            (second / name).unlink()
        upgrade_mount(first)
        assert listed_names + [entry.name for entry in stream] == names


@requires_root
def test_a_bind_mount_stays_valid(mounts, tmp_path):
    (mounts[0] / "directory").mkdir()
    run_command("mount", "--bind", mounts[0] / "directory", tmp_path)
    try:
        upgrade_mount(mounts[0])
        (tmp_path / "file").write_bytes(b"a")
    finally:
        run_command("umount", tmp_path)
    assert (mounts[1] / "directory/file").read_bytes() == b"a"


@pytest.mark.skipif(not HAS_SYNCFS, reason="needs a loop device")
@in_each_kernel_mode
def test_syncfs_commits_after_an_upgrade(cluster, mounts):
    first, second = mounts
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(first / "file", os.O_CREAT | os.O_WRONLY))
        upgrade_mount(first)
        os.write(descriptor, b"a")
        sync_file_system(descriptor)
        stack.enter_context(cluster.pause_mount(first))
        assert (second / "file").read_bytes() == b"a"


def test_a_descriptor_whose_lock_was_lost_still_fails(cluster, mounts):
    first, second = mounts
    descriptor = os.open(first / "file", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with cluster.pause_mount(first), open_descriptor(second / "file", os.O_WRONLY) as other:
        fcntl.flock(other, fcntl.LOCK_EX)
    upgrade_mount(first)
    with expect_errno(errno.EIO):
        os.write(descriptor, b"a")
    with expect_errno(errno.EIO):
        os.close(descriptor)


def test_no_call_fails_under_load_from_two_mounts(mounts):
    record_size = MIB + 4099  # The kernel splits such a call inside a block.
    (mounts[0] / "counters").write_bytes(bytes(BLOCK_SIZE))
    (mounts[0] / "locked").write_bytes(bytes(8))

    def append_records(index):
        with open(mounts[index] / "log", "ab", buffering=0) as file:
            for count in repeat_for(4):  # noqa: B007
                assert file.write(bytes([index]) * record_size) == record_size
                time.sleep(0.05)
        return count

    def increment_mapped_counter(index):
        with map_file(mounts[index] / "counters") as (_, mapping), memoryview(mapping).cast("Q") as counters:
            for count in repeat_for(4):
                counters[index] += 1
                assert counters[index] == count
                time.sleep(0.001)
        return count

    def increment_under_lock(index):
        with open_descriptor(mounts[index] / "locked", os.O_RDWR) as descriptor:
            for count in repeat_for(4):  # noqa: B007
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, (int.from_bytes(os.pread(descriptor, 8, 0)) + 1).to_bytes(8), 0)
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
        return count

    def replace_files(index):
        for count in repeat_for(4):
            data = make_data(record_size, count)
            with open(mounts[index] / f"new-{index}", "wb", buffering=0) as file:
                file.write(data + b"tail")
                file.truncate(record_size)
            (mounts[index] / f"new-{index}").rename(mounts[index] / f"file-{index}")
            assert (mounts[1 - index] / f"file-{index}").read_bytes() == data

    workloads = (append_records, increment_mapped_counter, increment_under_lock, replace_files)
    with upgrade_continuously(*mounts):
        counts = run_concurrently(*(functools.partial(workload, index) for workload in workloads for index in (0, 1)))
    log = (mounts[0] / "log").read_bytes()
    records = [log[start : start + record_size] for start in range(0, len(log), record_size)]
    assert [records.count(bytes([index]) * record_size) for index in (0, 1)] == counts[:2]
    assert len(records) == sum(counts[:2])
    assert memoryview((mounts[1] / "counters").read_bytes()).cast("Q")[:2].tolist() == counts[2:4]
    assert int.from_bytes((mounts[1] / "locked").read_bytes()) == sum(counts[4:6])


def test_a_thread_that_was_killed_in_a_split_read_blocks_no_upgrade(cluster):
    mount = cluster.mount()
    (mount / "file").write_bytes(bytes(FILE_SIZE))
    buffer = StallingBuffer(cluster, "plain")
    with open_descriptor(mount / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
        buffer.daemon.send_signal(signal.SIGSTOP)
        if (child := os.fork()) == 0:
            # Only the last thread of a process closes its descriptors.
            for _ in range(4):
                threading.Thread(target=buffer.read, args=[descriptor]).start()
            time.sleep(60)
            os._exit(1)
        time.sleep(1)
        os.kill(child, signal.SIGKILL)
        buffer.daemon.send_signal(signal.SIGCONT)
        os.waitpid(child, 0)
        upgrade_mount(mount)
        assert os.pread(descriptor, 1, 0) == b"\0"


def test_the_mount_continues_if_the_new_program_cannot_start(cluster):
    mount = cluster.mount()
    config = cluster.config.read_text()
    with open(mount / "file", "wb", buffering=0) as file:
        cluster.config.write_text("unknown_key = 1\n" + config)
        result = run_dcfs("mount", "--upgrade", mount, check=False)
        cluster.config.write_text(config)
        assert result.returncode == 1 and "unknown_key" in result.stderr
        file.write(b"a")
        upgrade_mount(mount)
    assert (mount / "file").read_bytes() == b"a"


def test_a_program_on_the_mount_itself_is_refused(cluster, tmp_path):
    mount = cluster.mount()
    run_command("strip", "-o", tmp_path / "dcfs", DCFS)
    result = run_command(shutil.move(tmp_path / "dcfs", mount), "mount", "--upgrade", mount, check=False)
    assert result.returncode == 1 and "is a file of this mount" in result.stderr


def test_a_credential_on_the_mount_itself_is_refused(cluster):
    mount = cluster.mount()
    config = cluster.config.read_text()
    path = re.search(r"(?m)^credential = .(.*).$", config)[1]
    cluster.config.write_text(config.replace(path, shutil.copy(cluster.config.parent / path, mount)))
    result = run_dcfs("mount", "--upgrade", mount, check=False)
    cluster.config.write_text(config)
    assert result.returncode == 1 and "leads through the mount itself" in result.stderr


@requires_root
def test_a_caller_with_fewer_privileges_is_refused(cluster):
    mount = cluster.mount()
    for prefix, message in [
        (["setpriv", "--bounding-set=-sys_admin"], "capabilities"),
        (["unshare", "--mount"], "mnt namespace"),
        (["unshare", "--pid", "--fork"], "pid namespace"),
    ]:
        result = run_command(*prefix, DCFS, "mount", "--upgrade", mount, check=False)
        assert result.returncode == 1 and message in result.stderr


def test_another_file_system_is_refused(tmp_path):
    result = run_dcfs("mount", "--upgrade", tmp_path, check=False)
    assert result.returncode == 1 and "not a dcfs mount" in result.stderr


@requires_root
@requires_x86_64
def test_an_append_follows_an_asynchronous_write_that_has_raced_with_a_shrink_and_an_upgrade(mounts):
    with upgrade_continuously(mounts[0]):
        check_appends_after_racing_shrinks(mounts[0], mounts[1], seconds=12)


def get_processor_time(process_id):
    """Returns the clock ticks of all threads."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def call_with_many_open_files(function, mount, is_writing):
    """Calls `function` while other processes have 12,800 files of one byte open. Returns once they have checked one."""
    process_count, file_count = 16, 800
    barrier = multiprocessing.Barrier(process_count + 1, timeout=300)

    def keep_files_open(index):
        (mount / str(index)).mkdir(exist_ok=True)
        flags = os.O_CREAT | os.O_WRONLY if is_writing else os.O_RDONLY
        descriptors = [os.open(mount / f"{index}/{name}", flags) for name in range(file_count)]
        if is_writing:
            for descriptor in descriptors:
                os.write(descriptor, b"x")
            for descriptor in descriptors:
                os.fsync(descriptor)
        barrier.wait()
        barrier.wait()
        assert os.lseek(descriptors[-1], 0, os.SEEK_END) == 1

    def call_function():
        barrier.wait()
        try:
            return function()
        finally:
            barrier.wait()

    calls = [functools.partial(keep_files_open, index) for index in range(process_count)]
    return run_in_children(lambda call: call(), zip([call_function, *calls]))[0]


@pytest.mark.slow
def test_upgrades_with_many_open_files_are_quick(cluster):
    mount = cluster.mount()
    process_id = cluster.mount_processes[mount].pid

    def measure_and_upgrade():
        writing_time = get_processor_time(process_id)
        upgrade_mount(mount)
        return writing_time

    def pause_and_upgrade():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(2.2)  # The supervisor raises the sizes.
        os.kill(process_id, signal.SIGCONT)
        upgrade_mount(mount)

    writing_time = call_with_many_open_files(measure_and_upgrade, mount, is_writing=True)
    assert get_processor_time(process_id) - writing_time < writing_time
    call_with_many_open_files(pause_and_upgrade, mount, is_writing=False)
