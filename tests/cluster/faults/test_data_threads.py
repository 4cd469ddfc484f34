"""Servers with several data threads. The smoke run puts them under ThreadSanitizer."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, make_data, run_dcfs

SERVER_COUNT = 11
THREAD_COUNT = 3


def count_data_threads(pid):
    return [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/comm")].count("dcfs-data\n")


def restart_with_threads(cluster):
    cluster.run_cluster_command("down")
    for path in cluster.directory.glob("config/server-*.toml"):
        path.write_text(re.sub("data_threads = .*", f"data_threads = {THREAD_COUNT}", path.read_text()))
    cluster.run_cluster_command("up")


@pytest.mark.smoke
def test_threads_write_read_and_rebuild_concurrently(prepare_cluster):
    def write_file(seed):
        (writer / str(seed)).write_bytes(make_data(9 * MIB + seed, seed))

    def check_file(seed):
        assert (reader / str(seed)).read_bytes() == make_data(9 * MIB + seed, seed)

    cluster = prepare_cluster()
    throttles = ["--drive-bandwidth", "2MiB", "--network-bandwidth", "64MiB"]
    cluster.create("--set", "rebuild.grace_period=3s", *throttles, servers=SERVER_COUNT, drives=4, drive_size="64MiB")
    restart_with_threads(cluster)
    assert count_data_threads(cluster.get_servers()[0]["pids"][0]) >= THREAD_COUNT
    result = run_dcfs("server", "--config", cluster.directory / "config/server-0.toml", "--data-threads=0", check=False)
    assert "data_threads: 0 is below the minimum of 1" in result.stderr
    cluster.wait_until_healthy()
    writer, reader = cluster.mount(), cluster.mount()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_file, range(4)))
        cluster.destroy_servers(SERVER_COUNT - 1)
        cluster.wait_for_state(SERVER_COUNT - 1, "out")
        # The threads stop in the middle of the rebuild, and start it again.
        restart_with_threads(cluster)
        writes = pool.map(write_file, range(4, 8))
        list(pool.map(check_file, range(4)))
        list(writes)
        cluster.wait_until_healthy()
        cluster.run_client_command("fsck")

        # The reads now need the rebuilt pieces.
        cluster.kill_servers(SERVER_COUNT - 2, SERVER_COUNT - 3)
        reader = cluster.mount()
        list(pool.map(check_file, range(8)))
