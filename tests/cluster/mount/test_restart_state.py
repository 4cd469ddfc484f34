"""A restart rebuilds the tables that an upgrade copies, and respects the replies of the crashed process."""

import contextlib
import errno
import fcntl
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import Cluster, run_command, wait_until
from mount_state import TABLES, upgrade_and_read_tables
from system_calls import BLOCK_SIZE, allocate_range, open_descriptor, requires_root
from test_asynchronous_appends import append_beside_sparse_extension
from test_cached_sizes import get_cached_size
from test_frozen_mounts import compute_with_long_time_slice, set_long_time_slice
from test_late_replies import FALLOC_FL_ZERO_RANGE
from test_lock_loss import get_errno
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import is_loadable, map_file, repeat_for
from test_mount_restart import crash_and_restart, list_process_ids
from test_mount_upgrade import upgrade_mount
from worker import PINNED_PROCESSOR

pytestmark = requires_root

# The fields that a crash may change, and why that changes no answer or gives an error.
PERMITTED_DIFFERENCES = {
    "directory_nodes.replies": "a repeated lookup of a moving directory can give ESTALE",
    "directory_nodes.nodes.replaced_node": "the alias stays in use",
    "directory_nodes.nodes.is_location_confirmed": "as for the replies",
    "directory_nodes.nodes.location_version": "only its order counts",
    "directory_nodes.version_count": "only its order counts",
    "directory_nodes.alias_count": "it stays above each alias in use",
    "sizes.files.min_size": "the successor assumes that the kernel has any size",
    "sizes.files.max_size": "the same",
    "sizes.files.may_exceed_max_size": "the same",
    "sizes.files.append_offsets": "the same",
    "sizes.files.epoch": "the same",
    "sizes.files.min_epoch_offset": "the same",
    "sizes.files.replied_threads": "the successor's first raise waits for them, and then removes them",
    "sizes.files.locking_thread": "it counts as one of the replied threads",
    "sizes.files.zeroed_offset": "all pages are dropped",
    "sizes.page_truncations": "dirty pages are lost with an error, and new ones wait for the replied threads",
    "truncation_guard.files.announced_threads": "the truncation in progress gives EIO",
    "truncation_guard.files.has_anonymous_failure": "each size counts as a cached one until the write calls have ended",
    "split_calls": "their restart records fail the next part",
    "link_removals": "a link that races with the removal of another name can give ENOENT",
    "directories.next_handle": "it stays above each handle in use",
    "directories.listings": "a position from before the last reply gives EIO",
    "files.open_files.second_handle": "it is opened again",
    "files.open_files.asynchronous_appends": "as for the split calls",
    "files.mapped_handles": "all pages are dropped, and the next read of one sets it",
    "nested_mounts.current_threads": "a lookup of a vacated name can give EINTR",
}


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


def fill_tables(stack, mount, other):
    def call_in_idle_thread(function, *arguments):
        stack.enter_context(ThreadPoolExecutor(1)).submit(function, *arguments).result()

    (mount / "old/volume").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "none", mount / "old/volume")
    stack.callback(run_command, "umount", mount / "new/volume")
    for name in ("file", "removed"):
        (mount / name).write_bytes(b"data")
    (other / "old").rename(other / "new")
    assert not (mount / "old").exists()
    next(stack.enter_context(os.scandir(mount / "new")))
    stack.enter_context(open_descriptor(mount / "removed", os.O_WRONLY | os.O_APPEND))
    (mount / "removed").unlink()
    os.link(mount / "file", mount / "link")
    descriptor, mapping = stack.enter_context(map_file(mount / "file"))
    assert mapping[:] == b"data"
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    call_in_idle_thread(os.utime, descriptor)
    call_in_idle_thread(lambda: os.close(os.open(mount / "link", os.O_PATH)))


def is_preserved(name, expected_value, actual_value):
    # A successor looks up the path of each nested mount, which adds references to its directories.
    if name in ("directory_nodes.nodes.reference_count", "ownerships.nodes.reference_count"):
        return actual_value >= expected_value
    return actual_value == expected_value or name.startswith(tuple(PERMITTED_DIFFERENCES))


@pytest.mark.usefixtures("private_mount_namespace")
def test_a_crash_changes_only_the_permitted_fields(mounts, tmp_path):
    with contextlib.ExitStack() as stack:
        fill_tables(stack, *mounts)
        expected = upgrade_and_read_tables(mounts[0], tmp_path)
        crash_and_restart(mounts[0])
        actual = upgrade_and_read_tables(mounts[0], tmp_path)
    assert {name.partition(".")[0] for name, _ in expected} == TABLES.keys() - {"lock_attribution"}
    differences = {
        (name, keys): (value, actual.get((name, keys)))
        for (name, keys), value in expected.items()
        if not is_preserved(name, value, actual.get((name, keys), type(value)()))
    }
    assert not differences, "\n".join(map(str, differences.items()))


@requires_x86_64
def test_a_reply_from_before_a_crash_undoes_no_extension(cluster, mounts):
    first, second = mounts
    (second / "file").write_bytes(b"data")
    with (
        open_descriptor(first / "file", os.O_RDONLY) as descriptor,
        ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor,
        ThreadPoolExecutor(1) as pool,
    ):
        caller_id = executor.submit(os.getpid).result()
        with contextlib.ExitStack() as busy_processes:
            for _ in range(8):
                busy_processes.enter_context(repeat_in_child(compute_with_long_time_slice))
                time.sleep(0.037)
            with cluster.pause_mount(first):
                call = executor.submit(os.utime, descriptor)
                time.sleep(0.2)
                os.sched_setaffinity(caller_id, {PINNED_PROCESSOR})
                set_long_time_slice(caller_id, niceness=19)
            time.sleep(0.1)
            crash_and_restart(first)
            extension = pool.submit(os.truncate, second / "file", BLOCK_SIZE)
            wait([extension], timeout=1)
        wait([call])
        extension.result()
        assert get_cached_size(descriptor) == BLOCK_SIZE


def test_a_crash_just_after_the_reply_to_a_punch_stalls_no_call(mounts):
    first, second = mounts
    min_size = 18 * BLOCK_SIZE
    (second / "file").write_bytes(bytes(min_size))
    punch_count, thread_id = multiprocessing.RawValue("q"), multiprocessing.RawValue("i")

    def repeat_call(function):
        def call_once():
            with contextlib.suppress(OSError):
                function()
            time.sleep(random.uniform(0, 0.001))

        return repeat_in_child(call_once)

    def zero_range():
        thread_id.value = os.getpid()
        punch_count.value += 1
        allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, BLOCK_SIZE, 2 * BLOCK_SIZE)

    def is_waiting_for_page():
        return thread_id.value and "folio" in Path(f"/proc/{thread_id.value}/wchan").read_text()

    def try_stop_mount():
        os.kill(list_process_ids(first)[-1], signal.SIGSTOP)
        time.sleep(0.02)
        if is_waiting_for_page():
            return True
        os.kill(list_process_ids(first)[-1], signal.SIGCONT)
        return False

    def wait_for_next_punch():
        initial_count = punch_count.value
        wait_until(lambda: punch_count.value > initial_count + 10, timeout=15)

    with (
        map_file(first / "file") as (descriptor, mapping),
        repeat_call(zero_range),
        repeat_call(lambda: is_loadable(memoryview(mapping)[8 * BLOCK_SIZE :][:1])),
        repeat_call(lambda: os.truncate(second / "file", min_size + random.randrange(20_000))),
    ):
        for _ in range(5):
            for _ in repeat_for(1):
                if is_waiting_for_page() and try_stop_mount():
                    crash_and_restart(first)
                    wait_for_next_punch()
                    break


def test_only_the_first_fsync_of_a_new_descriptor_reports_lost_stores(cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    path = cluster.mount() / "file"
    path.write_bytes(b"old")
    script = "import mmap, os, sys; m = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); m[0] = 1; print(); input()"
    with subprocess.Popen([sys.executable, "-uc", script, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        crash_and_restart(path.parent)
        job.kill()
    with open(path, "rb") as file:
        errors = [get_errno(os.fsync, file) for _ in range(3)]
        assert (errors[0], errors[2]) == (errno.EIO, 0) or file.read() != b"old"
    assert errors[1] == 0


@requires_x86_64
def test_a_descriptor_that_has_appended_before_an_upgrade_fills_no_hole_that_was_read(cluster, mounts):
    def upgrade_twice(mount):
        for _ in range(2):
            upgrade_mount(mount)
        time.sleep(3)  # Until the new program has pruned the offsets, it lets no write fill a hole.

    assert not append_beside_sparse_extension(cluster, mounts, os.RWF_APPEND, upgrade_twice)
