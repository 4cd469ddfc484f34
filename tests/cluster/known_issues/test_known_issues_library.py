"""Open bugs of the library."""

import signal

from harness import import_package
from known_issue import expect_known_failure, mark_known_issue
from library_programs import run_python
from test_close_timeouts import measure_failing_close
from test_library_resources import exhaust_heap


@mark_known_issue("a call that lacks memory beyond the reserve aborts a process that is idle for 25 s", is_race=True)
def test_a_client_survives_an_exhausted_heap_during_a_call_of_an_idle_process(cluster, tmp_path):
    result = exhaust_heap(cluster, tmp_path, duration_seconds=2, has_waiting_call=True, sleep_seconds=28, check=False)
    with expect_known_failure():
        assert result.returncode != -signal.SIGABRT
    assert result.returncode == 0, result.stderr


@mark_known_issue("a forked child cannot tell its own bytes in an inherited buffer from those of its parent")
def test_a_worker_reports_its_buffered_write_to_an_inherited_file(cluster):
    source = """
import dcfs, multiprocessing
log = dcfs.Client().open("/log", "a")
worker = multiprocessing.get_context("fork").Process(target=lambda: log.write("record"))
worker.start()
worker.join()
"""
    result = run_python(cluster, source)
    with expect_known_failure():
        assert "/log" in result.stderr


@mark_known_issue("the flush() of a BufferedWriter only writes to its raw file", is_race=True)
def test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated(cluster):
    source = """
import dcfs, io, multiprocessing, os, signal

def run_worker():
    log = io.TextIOWrapper(io.BufferedWriter(dcfs.Client().open_raw("/log", os.O_WRONLY | os.O_CREAT, 0o600)))
    print("record", end="", file=log, flush=True)
    signal.raise_signal(signal.SIGTERM)

multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
    run_python(cluster, source)
    contents = (cluster.mount() / "log").read_bytes()
    with expect_known_failure():
        assert contents == b"record"


@mark_known_issue("the disconnection waits for the writes that the close has waited for")
def test_the_close_of_the_last_file_of_a_client_fails_after_one_timeout(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    with import_package().Client(cluster.config) as client:
        file = client.open("/file", "wb", buffering=0)
    file.write(b"data")
    for server_id in range(5):
        cluster.signal_server(server_id, signal.SIGKILL)
    duration = measure_failing_close(file.close)
    with expect_known_failure():
        assert duration < 45
