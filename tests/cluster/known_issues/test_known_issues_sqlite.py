"""Open bugs that affect SQLite on a mount."""

import contextlib
import os
import sqlite3
import subprocess
import sys

from harness import Cluster, wait_until
from known_issue import expect_known_failure, mark_known_issue
from system_calls import open_descriptor, requires_root, sync_file_system
from test_mount_restart import crash_and_restart, list_process_ids

pytestmark = requires_root

WRITER_SCRIPT = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("pragma journal_mode=wal")
connection.execute("pragma synchronous=full")
for statement in sys.stdin:
    connection.execute(statement)
    print("committed", flush=True)
"""


@mark_known_issue("a mount keeps the lock that marks the WAL index as current although it has lost stores to it")
def test_a_commit_in_wal_mode_outlasts_a_crash_of_its_mount(cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    mount = cluster.mount()
    wait_until(lambda: list_process_ids(mount))
    arguments = [sys.executable, "-c", WRITER_SCRIPT, mount / "database"]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer:

        def commit_statement(statement):
            print(statement, file=writer.stdin, flush=True)
            assert writer.stdout.readline() == "committed\n"

        commit_statement("create table rows(id)")
        commit_statement("insert into rows values (0)")
        with open_descriptor(mount, os.O_RDONLY) as directory:
            sync_file_system(directory)
        commit_statement("insert into rows values (1)")
        crash_and_restart(mount)
        with contextlib.closing(sqlite3.connect(mount / "database")) as connection:
            rows = connection.execute("select id from rows").fetchall()
        writer.kill()
    with expect_known_failure():
        assert rows == [(0,), (1,)]
