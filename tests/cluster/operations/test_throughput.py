import json

import pytest
from harness import run_dcfs

MEMORY_LIMIT_MIB = 64
# The code, its libraries, the threads' stacks and the connections.
FIXED_MEMORY_MIB = 48


@pytest.mark.slow
def test_every_workload_verifies_its_data_within_the_memory_limit(base_port):
    shape = ("--servers", "12", "--base-port", str(base_port), "--mount-count", "2", "--sparse-drives")
    load = ("--streams", "2", "--file-size", "96MiB", "--writers", "64", "--read-duration", "500ms")
    limit = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    report = json.loads(run_dcfs("bench", "throughput", *shape, *load, *limit, "--json").stdout)
    assert report["valid"]
    workloads = report["workloads"]
    assert len(workloads) == 12
    assert workloads["random-unaligned"]["fetched_over_requested"] < 1.15
    for name, figures in workloads.items():
        assert figures["mount_rss_mib"] < MEMORY_LIMIT_MIB + FIXED_MEMORY_MIB, name
