"""Open bugs of the status page. Each test asserts the right behaviour."""

import json

from harness import DCFS, wait_until
from known_issue import expect_known_failure, mark_known_issue
from test_monitoring import MONITOR_PORT_OFFSET, fetch_text, run_in_background


@mark_known_issue("a monitor that starts while every server is down shows `unknown`, not `unavailable`")
def test_a_monitor_that_starts_in_an_outage_shows_the_cluster_as_unavailable(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    cluster.kill_servers(*range(5))
    address = f"127.0.0.1:{cluster.base_port + MONITOR_PORT_OFFSET}"
    url = f"http://{address}/state?0"
    with run_in_background(DCFS, "monitor", "--config", cluster.config, "--listen", address):
        wait_until(lambda: fetch_text(url))
        wait_until(lambda: "has not answered yet" not in fetch_text(url))
        state = json.loads(fetch_text(url))
    assert "error" in state
    with expect_known_failure():
        assert state["is_quorum_lost"]
