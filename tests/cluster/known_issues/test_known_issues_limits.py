"""Known issues of memory and time at large counts, and of waits in an outage."""

import signal
import subprocess
import sys
import time

from known_issue import expect_known_failure, mark_known_issue
from system_calls import BLOCK_SIZE


@mark_known_issue("a write-back waits for space credit throughout an outage, and an exit waits for it", is_race=True)
def test_a_killed_process_with_a_dirty_page_exits_in_an_outage(cluster):
    cluster.mount_options = ["io_timeout=unlimited"]
    path = cluster.mount() / "file"
    path.write_bytes(bytes(BLOCK_SIZE))
    script = (
        "import mmap, os, sys; m = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); m[0] = 1; print(flush=True); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", script, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        process.stdout.readline()
        time.sleep(4)  # The mount returns its unused space credit after 2 s.
        server_ids = range(len(cluster.get_servers()))
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        time.sleep(0.5)
        process.kill()
        time.sleep(8)
        has_exited = process.poll() is not None
        for server_id in server_ids:
            cluster.signal_server(server_id, signal.SIGCONT)
    with expect_known_failure():
        assert has_exited
