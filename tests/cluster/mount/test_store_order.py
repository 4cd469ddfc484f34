"""Stores to a locked file are committed after the writes to the other files that its process has locked."""

import contextlib
import fcntl
import os

from harness import MIB, run_command
from networked_cluster import NetworkedCluster, configure_network, enter_namespace
from system_calls import BLOCK_SIZE, open_descriptor, requires_root
from test_mappings import map_file

pytestmark = requires_root


@contextlib.contextmanager
def store_beside_locked_log(index_path, log_path):
    """Locks both files, stores b"s" to the first, and yields a descriptor of the second."""
    index_path.write_bytes(bytes(BLOCK_SIZE))
    with map_file(index_path) as (index, mapping), open_descriptor(log_path, os.O_CREAT | os.O_WRONLY) as log:
        fcntl.lockf(index, fcntl.LOCK_SH)
        fcntl.lockf(log, fcntl.LOCK_EX)
        mapping[:1] = b"s"
        yield log


def test_a_store_that_waits_for_a_slow_link_is_kept(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create(servers=6)
    other_mount, holder = cluster.mount(), cluster.create_namespace()
    configure_network(
        cluster.hub,
        f"link add name client type veth peer name uplink netns {holder.pid}",
        "link set dev client master hub up",
    )
    configure_network(holder, "address add 192.0.2.99/24 dev uplink", "link set dev uplink up")
    cluster.client_command = [*enter_namespace(holder), cluster.client_command[-1]]
    mount = cluster.mount()
    # The log then takes longer than a recall may last without progress.
    shaping = "tc qdisc add dev uplink root tbf rate 8mbit burst 64k latency 50ms"
    run_command(*enter_namespace(holder), *shaping.split())
    with store_beside_locked_log(mount / "index", mount / "log") as log:
        os.write(log, os.urandom(16 * MIB))
        assert (other_mount / "index").read_bytes()[:1] == b"s"
