"""The patterns by which the ranks of a job coordinate through the file system."""

import fcntl
import multiprocessing
import os
import sqlite3
import zipfile

import pytest
from harness import MIB, make_data, wait_until
from system_calls import open_descriptor, run_in_children, set_record_lock, try_lock

RANK_COUNT = 8
ROUND_COUNT = 15


def run_ranks(function, mounts):
    """Calls function(rank, mount, wait_for_ranks) in one process for each mount."""
    barrier = multiprocessing.get_context("fork").Barrier(len(mounts), timeout=30)
    return run_in_children(function, [(rank, mount, barrier.wait) for rank, mount in enumerate(mounts)])


def create_nested_directories(rank, mount, wait_for_ranks):
    for index in range(ROUND_COUNT):
        wait_for_ranks()
        directory = mount / f"run-{index}/checkpoints/step/model"
        os.makedirs(directory, exist_ok=True)
        (directory / str(rank)).touch()
        wait_for_ranks()
        assert sorted(os.listdir(directory)) == [str(other) for other in range(RANK_COUNT)]


def publish_checkpoints(rank, mount, wait_for_ranks):
    for index in range(ROUND_COUNT):
        final = mount / f"step-{index}"
        assert not final.exists()
        assert (mount / "latest").exists() == (index > 0)
        wait_for_ranks()
        if rank == index % RANK_COUNT:
            (mount / "staging").mkdir()
            (mount / "staging/model").write_text(str(index))
            (mount / "staging").rename(final)
            (mount / "next").symlink_to(final.name)
            (mount / "next").replace(mount / "latest")
        elif index > 0:
            for _ in range(5):
                assert int((mount / "latest/model").read_text()) in (index - 1, index)
        wait_for_ranks()
        assert (final / "model").read_text() == (mount / "latest/model").read_text() == str(index)
        assert not (mount / "staging").exists()


def append_under_lock(rank, mount, wait_for_ranks):
    with open(mount / "log", "a+b", buffering=0) as log:
        for _ in range(ROUND_COUNT):
            fcntl.flock(log, fcntl.LOCK_EX)
            log.seek(0)
            line_count = log.readall().count(b"\n")
            log.write(f"{line_count} ".encode())
            log.write(str(rank).encode() * 300 + b"\n")
            fcntl.flock(log, fcntl.LOCK_UN)
    wait_for_ranks()
    lines = [line.split() for line in (mount / "log").read_text().splitlines()]
    assert [int(number) for number, _ in lines] == list(range(RANK_COUNT * ROUND_COUNT))
    assert sum(text == str(rank) * 300 for _, text in lines) == ROUND_COUNT


def exchange_zip_archives(rank, mount, wait_for_ranks):
    sizes = [100, 9 * MIB + 1, 70_000]
    with zipfile.ZipFile(mount / f"{rank}.zip", "w") as archive:
        for size in sizes:
            archive.writestr(str(size), make_data(size, rank))
    wait_for_ranks()
    other = (rank + 1) % RANK_COUNT
    with zipfile.ZipFile(mount / f"{other}.zip") as archive:
        assert all(archive.read(str(size)) == make_data(size, other) for size in sizes)


def test_ranks_coordinate_on_eight_mounts(cluster):
    mounts = [cluster.mount() for _ in range(RANK_COUNT)]
    for pattern in (create_nested_directories, publish_checkpoints, append_under_lock, exchange_zip_archives):
        run_ranks(pattern, mounts)


def test_sqlite_transactions_from_two_mounts_are_serializable(mounts):
    def add_rows(rank, mount, wait_for_ranks):
        database = sqlite3.connect(mount / "database", timeout=100, isolation_level=None)
        database.execute("CREATE TABLE IF NOT EXISTS entries (number INTEGER UNIQUE, payload BLOB)")
        for _ in range(ROUND_COUNT):
            database.execute("BEGIN IMMEDIATE")
            (row_count,) = database.execute("SELECT count(*) FROM entries").fetchone()
            database.execute("INSERT INTO entries VALUES (?, ?)", (row_count, make_data(10_000, row_count)))
            database.execute("COMMIT")
        wait_for_ranks()
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = database.execute("SELECT * FROM entries ORDER BY number").fetchall()
        assert rows == [(number, make_data(10_000, number)) for number in range(4 * ROUND_COUNT)]

    run_ranks(add_rows, mounts * 2)


def test_locks_end_when_their_mount_is_killed(cluster, mounts):
    first, second = mounts
    lock_functions = [
        lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
        lambda descriptor: set_record_lock(descriptor, fcntl.F_WRLCK, 0, 0),
    ]
    holder = os.open(first / "file", os.O_CREAT | os.O_RDWR)
    with open_descriptor(second / "file", os.O_RDWR) as contender:
        for lock in lock_functions:
            lock(holder)
            assert not try_lock(lambda: lock(contender))  # noqa: B023
        cluster.mount_processes[first].kill()
        for lock in lock_functions:
            wait_until(lambda: try_lock(lambda: lock(contender)), timeout=10)  # noqa: B023
    with pytest.raises(OSError):
        os.close(holder)
