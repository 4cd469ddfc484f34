"""Open bugs of space accounting and of flapping servers."""

import contextlib
import errno
import os

from harness import MIB, make_data, wait_until
from known_issue import expect_known_failure, mark_known_issue


@mark_known_issue("fallocate reserves no space, so other files can take it and a write gets ENOSPC")
def test_a_write_to_an_allocated_range_succeeds_in_a_full_cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    mount = cluster.mount()
    with open(mount / "allocated", "wb", buffering=0) as allocated, open(mount / "filler", "wb", buffering=0) as filler:
        os.posix_fallocate(allocated.fileno(), 0, 16 * MIB)
        with contextlib.suppress(OSError):
            for _ in range(100):
                filler.write(bytes(MIB))
        for _ in range(16):
            with expect_known_failure(errno.ENOSPC):
                allocated.write(bytes(MIB))


@mark_known_issue("if a client and a shard's leader crash together, older deleted files are kept for 5 minutes")
def test_a_client_that_crashes_with_a_shards_leader_keeps_no_other_file(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    mount, crashed_mount = cluster.mount(), cluster.mount()
    (crashed_mount / "own").touch()
    (mount / "file").write_bytes(make_data(MIB, 0))
    cluster.kill_servers(*range(5))
    cluster.mount_processes[crashed_mount].kill()
    cluster.run_cluster_command("up")
    (mount / "file").unlink()

    def is_empty():
        status = cluster.get_status()
        # A status is healthy only once its counts include the reports of all servers.
        return status["health"] == "healthy" and status["stripes"]["total"] == 0

    with expect_known_failure():
        wait_until(is_empty, timeout=15)
