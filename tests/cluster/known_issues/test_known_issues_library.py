"""Open bugs of the library."""

import shutil
import signal
import subprocess
import sys

from harness import LIBRARY
from known_issue import expect_known_failure, mark_known_issue
from test_library_resources import exhaust_heap


@mark_known_issue("a heap that stays exhausted for 25 s during a call aborts the process", is_race=True)
def test_a_client_survives_a_heap_that_stays_exhausted_during_a_call(cluster, tmp_path):
    result = exhaust_heap(cluster, tmp_path, duration_seconds=30, has_waiting_call=True, check=False)
    with expect_known_failure():
        assert result.returncode != -signal.SIGABRT
    assert result.returncode == 0, result.stderr


@mark_known_issue("each copy registers the same schemas with the shared libprotobuf, which aborts")
def test_a_process_can_load_two_copies_of_the_library(tmp_path):
    copy = shutil.copy(LIBRARY, tmp_path)
    script = "import ctypes, sys; [ctypes.CDLL(path) for path in sys.argv[1:]]"
    subprocess.run([sys.executable, "-c", script, copy], check=True)
    result = subprocess.run([sys.executable, "-c", script, LIBRARY, copy], cwd=tmp_path, capture_output=True)
    with expect_known_failure():
        assert result.returncode == 0
