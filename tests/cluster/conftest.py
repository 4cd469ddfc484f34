import os
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, run_command
from known_issue import KnownIssueError
from system_calls import CLONE_FS, CLONE_NEWNS, LIBC, MNT_DETACH, open_descriptor
from worker import WORKER_INDEX

PORTS_PER_WORKER = 256
PORTS_PER_CLUSTER = 128


def pytest_xdist_setupnodes(specs):
    if os.geteuid() == 0:
        for spec in specs:
            spec.python = shlex.join([str(Path(__file__).parent / "support/run-in-namespaces"), sys.executable])


def pytest_runtest_logreport(report):
    """Names a failure at once. pytest prints its details only at the end."""
    if report.failed and hasattr(report, "node"):
        print(f"\n{report.nodeid} failed in {report.when}", flush=True)


def pytest_collection_modifyitems(items):
    for item in items:
        if any(mark.kwargs.get("raises") is not KnownIssueError for mark in item.iter_markers("xfail")):
            raise pytest.UsageError(f"{item.nodeid} has an xfail mark that accepts any error; use mark_known_issue")
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)


@pytest.fixture
def base_port():
    return int(os.environ.get("DCFS_TEST_BASE_PORT", 24000)) + WORKER_INDEX * PORTS_PER_WORKER


@pytest.fixture
def prepare_cluster(base_port):
    """Returns a function that gives a cluster its directory and ports, without creating it."""
    clusters = []

    def prepare(parent_directory="/dev/shm", cluster_type=Cluster):
        directory = Path(tempfile.mkdtemp(prefix="dcfs-test-", dir=parent_directory))
        directory.chmod(0o755)
        clusters.append(cluster_type(directory, base_port + len(clusters) * PORTS_PER_CLUSTER))
        return clusters[-1]

    yield prepare
    logs = "".join(cluster.shut_down() for cluster in clusters)
    for cluster in clusters:
        shutil.rmtree(cluster.directory)
    print(logs)
    for sign_of_crash in ("Sanitizer", "runtime error:", "invariant violated"):
        assert sign_of_crash not in logs


@pytest.fixture
def cluster(prepare_cluster):
    """A running cluster of 12 servers."""
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s")
    return cluster


@pytest.fixture
def mounts(cluster):
    return cluster.mount(), cluster.mount()


@pytest.fixture
def private_mount_namespace():
    """Runs a test in its own mount namespace.

    A new namespace copies all mounts and keeps them alive, so concurrent tests that create one would affect each other.
    """
    working_directory = Path.cwd()
    with open_descriptor("/proc/thread-self/ns/mnt", os.O_RDONLY) as original_namespace:
        assert LIBC.unshare(CLONE_NEWNS) == 0
        try:
            run_command("mount", "--make-rprivate", "/")
            for line in Path("/proc/thread-self/mounts").read_bytes().splitlines():
                if b"/dcfs-test-" in (mount_point := line.split()[1]):
                    LIBC.umount2(mount_point, MNT_DETACH)
            yield
        finally:
            assert LIBC.unshare(CLONE_FS) == 0 and LIBC.setns(original_namespace, CLONE_NEWNS) == 0
            os.chdir(working_directory)


@pytest.fixture(autouse=True)
def common_mount_options(request, monkeypatch):
    """Applies the parameter of `in_each_kernel_mode` to all mounts of a test."""
    monkeypatch.setattr(Cluster, "common_mount_options", getattr(request, "param", ()))
    return Cluster.common_mount_options
