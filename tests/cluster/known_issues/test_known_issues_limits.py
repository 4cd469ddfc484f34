"""Known issues of memory and time at large counts, and of waits in an outage."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, MIB, import_package, make_data
from known_issue import expect_known_failure, mark_known_issue
from system_calls import BLOCK_SIZE
from test_library_memory import limit_client_memory, read_memory_size


@mark_known_issue("each inode in the kernel's cache takes 1.5 KiB beyond the memory limit", is_race=True)
def test_cached_inodes_stay_within_the_memory_limit(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    limit_client_memory(cluster)
    mount = cluster.mount()

    def create_files(directory):
        directory.mkdir()
        for index in range(2000):
            os.mknod(directory / str(index))

    with ThreadPoolExecutor(40) as pool:
        list(pool.map(create_files, (mount / str(index) for index in range(40))))
    with expect_known_failure():
        assert read_memory_size(cluster.mount_processes[mount].pid, "VmRSS") < (64 + 20 + 32) * MIB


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
