"""The resources of one pytest worker."""

import os

WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
PROCESSORS = sorted(os.sched_getaffinity(0), reverse=True)
# Tests pin their processes to this processor, so that those of different workers do not starve each other.
PINNED_PROCESSOR = PROCESSORS[WORKER_INDEX % len(PROCESSORS)]
# The prefix of a command that downloads packages. A worker's own network namespace has only the loopback interface.
IN_HOST_NETWORK = ["nsenter", "--net=" + os.environ.get("DCFS_TEST_HOST_NETWORK_NAMESPACE", "/proc/self/ns/net")]
