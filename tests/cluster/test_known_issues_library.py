"""Open bugs of the library."""

import pytest
from test_library_resources import exhaust_heap


@pytest.mark.xfail(strict=False, reason="a heap that stays exhausted for 25 s during a call aborts the process")
def test_a_client_survives_a_heap_that_stays_exhausted_during_a_call(cluster, tmp_path):
    exhaust_heap(cluster, tmp_path, duration_seconds=30, has_waiting_call=True)
