"""Open bugs of the library."""

import signal

from known_issue import expect_known_failure, mark_known_issue
from test_library_resources import exhaust_heap


@mark_known_issue("a heap that stays exhausted for 25 s during a call aborts the process", is_race=True)
def test_a_client_survives_a_heap_that_stays_exhausted_during_a_call(cluster, tmp_path):
    result = exhaust_heap(cluster, tmp_path, duration_seconds=30, has_waiting_call=True, check=False)
    with expect_known_failure():
        assert result.returncode != -signal.SIGABRT
    assert result.returncode == 0, result.stderr
