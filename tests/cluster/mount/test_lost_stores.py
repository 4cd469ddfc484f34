"""A shared lock tells that a mapped index is current, so no lock may outlast lost stores to its file."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest
from harness import Cluster, kill_processes, pause_process, run_command, wait_until
from system_calls import LIBC, expect_errno, open_descriptor, requires_root, sync_file_system
from test_lock_loss import get_errno
from test_mappings import is_loadable
from test_mount_restart import crash_and_restart, list_process_ids, read_mount_log
from test_mount_upgrade import is_locked, upgrade_mount

pytestmark = requires_root

# Each script adds the row of each line of its input, unless that is empty, and then prints all rows.
SQLITE_SCRIPT = """
import sqlite3, sys

connection = sqlite3.connect("database", isolation_level=None, timeout=20)
connection.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE IF NOT EXISTS rows (id)")
for line in sys.stdin:
    if line.strip():
        connection.execute("INSERT INTO rows VALUES (?)", [int(line)])
    print(*(row[0] for row in connection.execute("SELECT id FROM rows")), flush=True)
"""
# The protocol of LMDB's lock file. Unlike SQLite, it makes no system call after the stores of a commit.
COUNTER_SCRIPT = """
import fcntl, mmap, os, sys

data, index = (os.open(name, os.O_CREAT | os.O_RDWR) for name in ("database", "database-shm"))
try:
    fcntl.lockf(index, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
    os.ftruncate(index, 4096)
    row_count = mmap.mmap(index, 4096)
    row_count[0] = os.fstat(data).st_size
except BlockingIOError:
    row_count = mmap.mmap(index, 4096)
fcntl.lockf(index, fcntl.LOCK_SH, 1)
for line in sys.stdin:
    if line.strip():
        os.pwrite(data, bytes([int(line)]), row_count[0])
        os.fsync(data)
        row_count[0] += 1
    print(*os.pread(data, row_count[0], 0), flush=True)
"""
STATEMENT_SCRIPT = """
import sqlite3, sys

connection = sqlite3.connect("database", isolation_level=None, timeout=20)
connection.execute("PRAGMA synchronous=FULL")
for statement in sys.stdin:
    print(connection.execute(statement).fetchall(), flush=True)
"""
LOAD_SCRIPT = """
import mmap, os, sys

mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(mapping[:].decode(), flush=True)
"""
with_each_program = pytest.mark.parametrize("script", [SQLITE_SCRIPT, COUNTER_SCRIPT], ids=["sqlite", "counter"])


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


@pytest.fixture
def connect(cluster, script):
    """Returns a function that starts a process on a mount. Its result runs a request, and gives None on an error."""
    with contextlib.ExitStack() as stack:

        def start_process(mount):
            options = {"bufsize": 0, "cwd": mount, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", script], **options))
            stack.callback(process.kill)

            def run_request(row=""):
                with contextlib.suppress(BrokenPipeError):
                    process.stdin.write(f"{row}\n".encode())
                if line := process.stdout.readline():
                    return [int(text) for text in line.split()]
                process.wait()
                return None

            run_request.process_id = process.pid
            return run_request

        yield start_process


@contextlib.contextmanager
def connect_to_database(mount, journal_mode="wal"):
    """Yields a function that runs one statement in another process, and returns its rows, or "" after an error."""
    options = {"cwd": mount, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", STATEMENT_SCRIPT], **options) as process:

        def run_statement(statement):
            print(statement, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        try:
            assert run_statement(f"PRAGMA journal_mode={journal_mode}") == str([(journal_mode,)])
            yield run_statement
        finally:
            process.kill()


def commit_with_dirty_index(writer, mount):
    """Afterwards the servers have an index with row 0, and only the kernel of `mount` has one with row 1."""
    assert writer(0) == [0]
    with open_descriptor(mount, os.O_RDONLY) as directory:
        sync_file_system(directory)
    assert writer(1) == [0, 1]


def read_index_during_pause(cluster, paused_mount, mount):
    # If the open preceded the pause, its descriptor would fail with the other locks of its mount.
    with pause_process(cluster.mount_processes[paused_mount].pid):
        (mount / "database-shm").read_bytes()


def kill_with_supervisor(cluster, mount):
    wait_until(lambda: list_process_ids(mount))
    process_id = cluster.mount_processes[mount].pid
    with cluster.pause_mount(mount):
        children = subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True, check=True).stdout
        kill_processes([*map(int, children.split()), process_id])


@with_each_program
@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_a_new_connection_on_the_same_mount_has_all_commits(cluster, mounts, connect, fault):
    mount, other_mount = mounts
    writer = connect(mount)
    commit_with_dirty_index(writer, mount)
    if fault == "crash":
        crash_and_restart(mount)
    else:
        read_index_during_pause(cluster, mount, other_mount)
    if (rows := connect(mount)(2)) is None:
        assert f"process {writer.process_id} has lost a lock" in read_mount_log(mount)
        assert writer(3) is None
        assert (rows := connect(mount)(2)) == [0, 1, 2]
    else:
        # The kernel has written the index back before the crash, so nothing is lost.
        assert fault == "crash" and rows == [0, 1, 2]
        assert (rows := writer(3)) == [0, 1, 2, 3]
    assert connect(other_mount)() == rows


@with_each_program
@pytest.mark.parametrize("fault", ["crash", "two_crashes", "end", "abort", "pause", "failover", "upgrades"])
def test_an_idle_connection_on_another_mount_gets_no_old_index(cluster, mounts, connect, fault):
    mount, other_mount = mounts
    writer = connect(mount)
    assert writer() == []
    idle_connection = connect(other_mount)
    assert idle_connection() == []
    commit_with_dirty_index(writer, mount)
    if fault in ("crash", "two_crashes"):
        crash_and_restart(mount)
        if fault == "two_crashes":
            time.sleep(0.5)
            crash_and_restart(mount)
    elif fault == "abort":
        run_command("umount", "-f", mount, check=False)
        cluster.mount_processes[mount].wait(60)
    elif fault == "pause":
        read_index_during_pause(cluster, mount, other_mount)
    elif fault == "upgrades":
        upgrade_mount(mount)
        assert writer(9) == [0, 1, 9]
        read_index_during_pause(cluster, mount, other_mount)
        upgrade_mount(mount)
        upgrade_mount(other_mount)
    else:
        kill_with_supervisor(cluster, mount)
        if fault == "failover":
            cluster.kill_servers(cluster.get_status()["metadata"]["leader_servers"][0])
    rows = [0, 1, 9] if fault == "upgrades" else [0, 1]
    may_have_written_back = fault in ("crash", "two_crashes", "abort")
    assert idle_connection() in ((None, rows) if may_have_written_back else (None,))
    assert connect(other_mount)(2) == [*rows, 2]


@with_each_program
def test_a_mount_that_stops_ends_no_lock_of_another(cluster, mounts, connect):
    mount, other_mount = mounts
    writer = connect(mount)
    assert writer() == []
    idle_connection = connect(other_mount)
    assert idle_connection() == []
    commit_with_dirty_index(writer, mount)
    cluster.mount_processes[mount].terminate()
    assert cluster.mount_processes[mount].wait(60) == 0
    assert idle_connection(2) == [0, 1, 2]


@pytest.mark.parametrize("reader_index", [0, 1], ids=["one_mount", "two_mounts"])
def test_the_index_does_not_outlast_the_lost_writes_of_a_partial_checkpoint(cluster, mounts, reader_index):
    paused_mount, other_mount = mounts
    mount = mounts[reader_index]
    with connect_to_database(paused_mount) as writer, connect_to_database(mount) as reader:
        for statement in ("CREATE TABLE first (id)", "CREATE TABLE second (id)", "PRAGMA wal_checkpoint(TRUNCATE)"):
            assert writer(statement)
        assert writer("INSERT INTO first VALUES (1)")
        assert reader("BEGIN") and reader("SELECT * FROM second")
        assert writer("INSERT INTO second VALUES (2)")
        assert writer("PRAGMA wal_checkpoint(PASSIVE)") == "[(0, 2, 1)]"
        if mount == other_mount:
            (mount / "database-shm").read_bytes()
        with cluster.pause_mount(paused_mount):
            (other_mount / "database").read_bytes()
        # A connection that has lost its lock blocks the new ones on its mount.
        expected_output = ["[(1,)]\n", ""] if mount == paused_mount else ["[(1,)]\n"]
        options = {"cwd": mount, "input": "SELECT * FROM first", "check": False}
        output = run_command(sys.executable, "-c", STATEMENT_SCRIPT, **options).stdout
        assert output in expected_output
        assert output or "has lost a lock" in read_mount_log(paused_mount)
        with connect_to_database(other_mount) as new_connection:
            assert new_connection("SELECT * FROM first") == "[(1,)]"
    with connect_to_database(mount) as new_connection:
        assert new_connection("SELECT * FROM first") == "[(1,)]"


def test_lost_writes_without_a_mapping_end_no_lock(cluster, mounts):
    mount, other_mount = mounts
    with open_descriptor(other_mount / "file", os.O_CREAT | os.O_RDWR) as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        writer = os.open(mount / "file", os.O_RDWR)
        fcntl.lockf(writer, fcntl.LOCK_SH)
        os.write(writer, b"lost")
        crash_and_restart(mount)
        with cluster.pause_mount(mount):
            assert os.pread(reader, 4, 0) == b""
        fcntl.lockf(reader, fcntl.LOCK_UN)
        assert is_locked(other_mount / "file", fcntl.lockf)
        with expect_errno(errno.EIO):
            os.close(writer)


def test_a_mapping_whose_stores_were_lost_gets_no_page_through_another_process(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "file").write_bytes(b"old")
    descriptor = os.open(paused_mount / "file", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_SH)
    with mmap.mmap(descriptor, 0) as old_mapping:
        old_mapping[:] = b"new"
        with cluster.pause_mount(paused_mount):
            assert (mount / "file").read_bytes() == b"old"
        assert get_errno(os.fsync, descriptor) == errno.EIO and not is_loadable(old_mapping)
        arguments = [sys.executable, "-c", LOAD_SCRIPT, paused_mount / "file"]
        assert run_command(*arguments, check=False).returncode == -signal.SIGBUS
        assert not is_loadable(old_mapping)
    LIBC.close(descriptor)
    assert f"process {os.getpid()} has lost a lock" in read_mount_log(paused_mount)
    assert run_command(*arguments).stdout == "old\n"


def test_a_dead_mount_with_locked_mappings_delays_reads_once(cluster, mounts):
    dead_mount, mount = mounts
    names = ["first", "second", "third", "fourth"]
    descriptors = []
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: list(map(LIBC.close, descriptors)))
        for name in names:
            (mount / name).write_bytes(b"data")
            for path in (mount / name, dead_mount / name):
                descriptors.append(os.open(path, os.O_RDWR))
                fcntl.lockf(descriptors[-1], fcntl.LOCK_SH)
            assert stack.enter_context(mmap.mmap(descriptors[-1], 0))[:] == b"data"
        reading_mount = cluster.mount()
        kill_processes([cluster.mount_processes[dead_mount].pid])
        start_time = time.monotonic()
        assert all((reading_mount / name).read_bytes() == b"data" for name in names)
        duration = time.monotonic() - start_time
    assert duration < 6
