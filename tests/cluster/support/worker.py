"""The resources of one pytest worker."""

import os

WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
PROCESSORS = sorted(os.sched_getaffinity(0), reverse=True)
# Tests pin their processes to this processor, so that those of different workers do not starve each other.
PINNED_PROCESSOR = PROCESSORS[WORKER_INDEX % len(PROCESSORS)]
# The network namespace in which pytest was started. A worker's own has only the loopback interface.
HOST_NETWORK_NAMESPACE = os.environ.get("DCFS_TEST_HOST_NETWORK_NAMESPACE", "/proc/self/ns/net")
