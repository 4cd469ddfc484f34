"""Servers behind a firewall."""

import time

from harness import run_command, wait_until
from networked_cluster import NetworkedCluster, enter_namespace
from system_calls import requires_root


@requires_root
def test_a_server_that_accepts_no_new_connections_does_not_stay_up(prepare_cluster):
    cluster = prepare_cluster(cluster_type=NetworkedCluster)
    cluster.create("--set", "metadata.shards=1", "--set", "rebuild.grace_period=3s")
    cluster.wait_until_healthy()
    time.sleep(5)  # The peers connect for their first probes.
    server_id = min(set(range(12)) - set(cluster.list_leaders_first()))
    # After the hub, each server has a namespace holder and a server process.
    holder = cluster.processes[1 + 2 * server_id]
    chain = "chain input { type filter hook input priority 0; tcp flags & (syn | ack) == syn drop; };"
    run_command(*enter_namespace(holder), "nft", f"table inet cut {{ {chain} }}")

    wait_until(lambda: cluster.get_status()["servers"][server_id]["state"] != "up", timeout=40)
