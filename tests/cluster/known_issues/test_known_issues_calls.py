"""Open bugs of copies, of callers that a mount cannot inspect, and of calls during its restart or an outage."""

import contextlib
import errno
import functools
import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, MIB, Cluster, kill_processes, run_command, run_dcfs
from io_uring import Ring
from known_issue import expect_known_failure, mark_known_issue
from system_calls import (
    BLOCK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    allocate_range,
    open_descriptor,
    rename_with_flags,
    requires_root,
    run_in_children,
)
from teams import mount_as_team
from test_concurrent_renames import CLIENT_COUNT, ROUND_COUNT, race_renames
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import repeat_for
from test_mount_privileges import NEW_PID_NAMESPACE, append_beside_failing_writes
from test_mount_restart import list_and_crash, read_entries
from test_split_calls import FILE_SIZE, copy_with_sendfile

pytestmark = requires_root


@mark_known_issue("a signal ends a copy after the mount has completed its block", is_race=True)
def test_a_copy_that_a_signal_ends_in_a_wait_for_its_source_writes_only_its_count(cluster, mounts, request):
    first, second = mounts
    (first / "source").write_bytes(b"n" * 16 * MIB)
    (first / "file").write_bytes(b"o" * 17 * MIB)
    request.addfinalizer(
        functools.partial(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, lambda *_: None))
    )
    with (
        open_descriptor(first / "source", os.O_RDONLY) as source,
        open_descriptor(first / "file", os.O_WRONLY) as target,
        open_descriptor(second / "source", os.O_WRONLY) as writer,
        ThreadPoolExecutor(1) as pool,
    ):
        thread_id = pool.submit(threading.get_ident).result()
        os.pwrite(writer, b"n", 8 * MIB)
        copy = pool.submit(copy_with_sendfile, source, target, 16 * MIB)
        while not copy.done() and os.pread(source, 1, 0) and (first / "file").read_bytes().count(b"n") == 0:
            os.pwrite(writer, b"n", 8 * MIB)
        os.pwrite(writer, b"n", 8 * MIB)
        with cluster.pause_mount(second):
            time.sleep(0.3)
            (first / "file").read_bytes()
            signal.pthread_kill(thread_id, signal.SIGUSR1)
        count = copy.result()
    with expect_known_failure():
        assert (first / "file").read_bytes().count(b"n") == count


@mark_known_issue("copy_file_range takes the size before it loads the last page", is_race=True)
def test_a_copy_beside_an_extending_overwrite_has_one_version(mounts):
    first, second = mounts
    with (
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as writer,
        open_descriptor(first / "file", os.O_RDONLY) as source,
        open_descriptor(first / "copy", os.O_CREAT | os.O_RDWR) as target,
        ThreadPoolExecutor() as pool,
    ):
        writes = pool.submit(lambda: [os.pwrite(writer, bytes([value]) * 16 * value, 0) for value in range(1, 250)])
        copies = set()
        while not writes.done():
            copies.add(os.pread(target, os.copy_file_range(source, target, BLOCK_SIZE, 0, 0), 0))
        writes.result()
    with expect_known_failure():
        assert all(data == data[:1] * 16 * data[0] for data in copies if data)


@mark_known_issue("another caller's fstat hides the lookup of a rename's source", is_race=True)
def test_exactly_one_caller_outside_the_pid_namespace_moves_a_directory_in_use(cluster):
    root = cluster.mount()
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mounts = [cluster.mount() for _ in range(CLIENT_COUNT)]
    for index in range(ROUND_COUNT):
        (root / f"new-{index}").mkdir()

    def rename_in_use(mount, source, target, flags):
        with open_descriptor(mount / source, os.O_PATH) as directory, ThreadPoolExecutor(1) as pool:
            rename = pool.submit(rename_with_flags, mount / source, mount / target, flags)
            while not rename.done():
                os.fstat(directory)
            rename.result()

    results = race_renames([functools.partial(rename_in_use, mount) for mount in mounts], "new", "claimed")
    with expect_known_failure():
        assert all(error_numbers.count(0) == 1 for error_numbers in results)


@mark_known_issue("a mount that may not trace cannot tell access from stat")
def test_access_refuses_squashed_root_on_a_mount_that_may_not_trace(cluster):
    cluster.run_client_command("volume create", "own")
    (cluster.mount() / "own/private").mkdir(0o700)
    cluster.drop_mount_capabilities("sys_ptrace")
    mount, _ = mount_as_team(cluster, "team", "--volume", "own:rw", "--squash-root")
    with expect_known_failure():
        assert not os.access(mount / "own/private", os.R_OK)


@mark_known_issue("no signal ends the kernel's wait for the lock of an inode", is_race=True)
def test_a_killed_writer_behind_another_exits_in_an_outage(cluster):
    server_ids = range(len(cluster.get_servers()))
    with open_descriptor(cluster.mount() / "file", os.O_CREAT | os.O_WRONLY | os.O_SYNC) as descriptor:
        os.write(descriptor, b"old")
        context = multiprocessing.get_context("fork")
        writers = [context.Process(target=os.pwrite, args=(descriptor, b"x", 0)) for _ in range(2)]
        try:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGSTOP)
            for writer in writers:
                writer.start()
                time.sleep(0.3)
            writers[1].kill()
            writers[1].join(4)
            has_exited = not writers[1].is_alive()
        finally:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGCONT)
        for writer in writers:
            writer.join()
    with expect_known_failure():
        assert has_exited


@mark_known_issue("a restart keeps only a digest of a stream's earlier names")
def test_a_position_in_a_changed_directory_outlasts_a_restart(cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    mount = cluster.mount()
    with list_and_crash(mount) as (directory, replies):
        (mount / f"{0:0250}").unlink()
        os.lseek(directory, replies[0][1], os.SEEK_SET)
        with expect_known_failure(errno.EIO):
            assert read_entries(directory)[0] == replies[1][0]


@mark_known_issue("an upgrade needs a moment without a notification in progress", is_race=True)
def test_upgrades_succeed_while_two_mounts_write_and_punch_one_file(mounts):
    (mounts[0] / "file").write_bytes(bytes(FILE_SIZE))
    with contextlib.ExitStack() as stack:
        for mount in mounts:
            descriptor = stack.enter_context(open_descriptor(mount / "file", os.O_WRONLY))
            mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
            stack.enter_context(repeat_in_child(functools.partial(os.pwrite, descriptor, bytes(10_000), 1000)))
            stack.enter_context(repeat_in_child(functools.partial(allocate_range, descriptor, mode, 500, 20_000)))
        results = [run_dcfs("mount", "--upgrade", mount, check=False) for mount in mounts]
    with expect_known_failure():
        assert [result.stderr for result in results] == ["", ""]


@mark_known_issue("the kernel links only the inode that it has looked up", is_race=True)
def test_a_name_that_another_mount_keeps_replacing_can_be_linked(mounts):
    first, second = mounts
    os.mknod(first / "file")

    def replace_file():
        for _ in repeat_for(2):
            os.mknod(second / "next")
            os.rename(second / "next", second / "file")

    def link_file():
        for _ in repeat_for(2):
            os.link(first / "file", first / "link")
            os.unlink(first / "link")

    with expect_known_failure(errno.ENOENT, errno.ESTALE):
        run_in_children(lambda function: function(), zip([replace_file, link_file]))


@requires_x86_64
@mark_known_issue("a write with a reused entry at an earlier end of the file may be an append", is_race=True)
def test_an_asynchronous_write_at_the_end_succeeds_beside_an_overlapping_one(cluster, mounts):
    first, second = mounts
    ring, data = Ring(1), bytearray(b"a" * BLOCK_SIZE)
    with (
        ThreadPoolExecutor() as pool,
        open_descriptor(second / "file", os.O_CREAT | os.O_WRONLY) as other,
        open_descriptor(first / "file", os.O_WRONLY) as descriptor,
    ):
        ring.submit_write(descriptor, data, 0)  # It waits for the reply to a POLL.
        assert ring.wait_for_result() == len(data)
        os.pwrite(other, data, 0)
        with cluster.pause_mount(first):
            ring.submit_write(descriptor, data, BLOCK_SIZE)
            ring.erase_entries()
            extension = pool.submit(os.pwrite, other, data, BLOCK_SIZE)
            time.sleep(0.3)
        extension.result()
        result = ring.wait_for_result()
    with expect_known_failure():
        assert result == len(data)


@requires_root
@mark_known_issue("the truncation after a failed write of an invisible caller may be the kernel's")
def test_a_truncation_from_outside_the_pid_namespace_succeeds_after_a_short_write(cluster):
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    with open(cluster.mount() / "array", "wb") as file:
        for length in (6, 3_000_000):  # The second write has a short count, and is continued.
            file.write(bytes(length))
            file.flush()
        with expect_known_failure(errno.EIO):
            file.truncate(2_000_000)


@requires_root
@requires_x86_64
@mark_known_issue("a read of security.capability looks like the start of a truncation", is_race=True)
def test_writes_with_a_bad_buffer_beside_getxattr_truncate_no_append(cluster):
    def inspect_file(descriptor):
        os.fstat(descriptor)
        with contextlib.suppress(OSError):
            os.getxattr(descriptor, "security.capability")

    are_appends_kept = append_beside_failing_writes(cluster, errno.EFAULT, inspect_file)
    with expect_known_failure():
        assert are_appends_kept


@mark_known_issue("no process is left to start a successor")
def test_a_mount_outlasts_the_end_of_its_service(cluster, monkeypatch):
    """systemd kills the supervisor when the main process of the service has crashed."""
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    mount = cluster.mount()
    process_id = cluster.mount_processes[mount].pid
    with cluster.pause_mount(mount):
        children = [path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/children")]
        kill_processes([*map(int, " ".join(children).split()), process_id])
    with expect_known_failure(errno.ENOTCONN, errno.ECONNABORTED):
        assert os.listdir(mount) == []


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@mark_known_issue("the mount opens its own files to change their cached sizes", is_race=True)
def test_an_unused_mount_can_be_unmounted_beside_truncations(cluster):
    other = cluster.mount()
    (other / "file").touch()
    with repeat_in_child(lambda: [os.truncate(other / "file", size) for size in (MIB, 1)]):
        for _ in repeat_for(5):
            mount = cluster.mount()
            with open(mount / "file", "rb"):
                time.sleep(0.01)
            result = run_command("umount", "--no-canonicalize", mount, check=False)
            with expect_known_failure():
                assert "busy" not in result.stderr
            assert result.returncode == 0, result.stderr
