"""What servers log after a restart."""

from concurrent.futures import ThreadPoolExecutor

from harness import import_package


def test_a_cold_cache_is_not_reported_as_damage(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=5, drive_size="128MiB")
    paths = [f"/{index}" for index in range(2000)]
    with import_package().Client(cluster.config) as client, ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: client.write_file(path, bytes(4096)), paths))
        for server_id in range(3):
            cluster.kill_servers(server_id)
            cluster.run_cluster_command("start", "--server", server_id)
            for path in paths[server_id::20]:
                client.truncate(path, 0)
            cluster.wait_until_healthy()
    assert not any("already released" in log.read_text() for log in cluster.directory.glob("logs/server-*.log"))
