"""The full-server benchmark, at a size that only checks its answers."""

import json
import os

import pytest
from harness import run_dcfs

needs_four_cores = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 4, reason="needs 2 cores for the server and 2 for the load"
)


def run_benchmark(base_port, directory, *arguments):
    shape = ("--cores", "2", "--drives", "3", "--servers", "14", "--clients", "8", "--task-stripes", "4")
    timing = ("--connect-timeout", "0s", "--warm-up", "0s", "--duration", "900ms")
    location = ("--base-port", str(base_port), "--dir", str(directory))
    return json.loads(run_dcfs("bench", "full-server", *shape, *timing, *location, *arguments, "--json").stdout)


@needs_four_cores
@pytest.mark.parametrize("mode", ["relay", "fair"])
def test_server_rebuilds_beside_reads_and_a_checkpoint(base_port, tmp_path, mode):
    report = run_benchmark(base_port, tmp_path, "--mode", mode, "--read-rate", "8MiB", "--checkpoint-rate", "16MiB")
    assert report["mode"] == mode
    healthy, rebuild, checkpoint = report["phases"].values()
    assert healthy["rebuilt_gb_per_second"] == rebuild["written_gb_per_second"] == 0
    assert healthy["read_latency"]["reads"] > 0
    assert checkpoint["server_cores"] > 0
    assert report["verified_tasks"] > 0
    assert not list(tmp_path.iterdir())


@needs_four_cores
def test_rebuild_rate_paces_the_tasks(base_port, tmp_path):
    # A task has 4 MiB, so the second one starts after 18 hours.
    report = run_benchmark(base_port, tmp_path, "--mode", "fair", "--read-rate", "0", "--rebuild-rate", "64")
    assert report["verified_tasks"] == 1


def test_refuses_more_cores_than_are_available():
    result = run_dcfs("bench", "full-server", "--cores", str(len(os.sched_getaffinity(0))), check=False)
    assert result.returncode == 1
    assert "needs 2 more cores" in result.stderr
