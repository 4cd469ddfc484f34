"""Stores to a locked file are kept while their mount commits its writes to other files."""

import contextlib
import errno
import fcntl
import itertools
import os
import signal
from pathlib import Path

from harness import MIB, run_command
from networked_cluster import NetworkedCluster, configure_network, enter_namespace
from system_calls import BLOCK_SIZE, expect_errno, open_descriptor, requires_root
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


def test_a_store_outlasts_an_outage_of_the_shard_of_another_locked_file(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=2")
    mount, other_mount = cluster.mount(), cluster.mount()
    cluster.wait_until_healthy()
    *other_groups, second_shard = (
        {server["id"] for server in cluster.get_servers() if any(Path(server["directory"]).rglob(f"{group}-*"))}
        for group in range(3)
    )
    paused_ids = next(
        server_ids
        for server_ids in itertools.combinations(second_shard, 3)
        if all(len(voters - set(server_ids)) >= 3 for voters in other_groups)
    )
    directories = [mount / str(index) for index in range(40)]
    for directory in directories:
        directory.mkdir()
    (mount / "index").touch()
    # The low bits of an inode's number name its shard.
    directory = next(path for path in directories if (path.stat().st_ino - (mount / "index").stat().st_ino) % 16)
    # The log's write cannot be committed before the stores, so the lock ends, and the close reports that.
    with expect_errno(errno.EIO), store_beside_locked_log(mount / "index", directory / "log") as log:
        os.write(log, b"x")
        for server_id in paused_ids:
            cluster.signal_server(server_id, signal.SIGSTOP)
        try:
            os.write(log, b"x")
            index = (other_mount / "index").read_bytes()
        finally:
            for server_id in paused_ids:
                cluster.signal_server(server_id, signal.SIGCONT)
    assert index[:1] == b"s" and (other_mount / directory.name / "log").read_bytes() == b"xx"
