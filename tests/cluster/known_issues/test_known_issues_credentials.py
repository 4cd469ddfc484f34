"""Known issues of credentials, evictions and quotas."""

import json
import mmap
import os
import time

from harness import MIB, wait_until
from known_issue import expect_known_failure, mark_known_issue
from test_mappings import is_loadable
from test_metadata_recovery import back_up, enable_shared_client, start_servers


@mark_known_issue("the usage omits stores until the kernel writes them back", is_race=True)
def test_the_usage_of_a_limited_volume_includes_stores_to_a_mapping(cluster):
    cluster.run_client_command("volume create", "team", "--byte-limit", "1MiB")
    volume = cluster.mount() / "team"
    with open(volume / "file", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"x" * MIB
            time.sleep(4)
            with expect_known_failure():
                assert os.statvfs(volume).f_bavail == 0


@mark_known_issue("the READ of a load cannot be told from that of a store")
def test_a_load_from_a_writable_mapping_reads_a_hole_in_a_full_volume(cluster):
    cluster.run_client_command("volume create", "team")
    path = cluster.mount() / "team/file"
    path.write_bytes(bytes(2 * MIB))
    os.truncate(path, 4 * MIB)
    cluster.run_client_command("volume set", "team", "--byte-limit", "1MiB")
    wait_until(lambda: os.statvfs(path).f_bavail == 0)
    with (
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), MIB, offset=3 * MIB) as mapping,
        expect_known_failure(),
    ):
        assert is_loadable(mapping)


@mark_known_issue("the servers that answer have no mark of the eviction, and the client's id is unknown")
def test_a_forced_restore_on_drives_that_missed_an_eviction_does_not_undo_it(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=5, drive_size="64MiB")
    mount = cluster.mount()
    (mount / "file").touch()

    def list_clients():
        return json.loads(cluster.run_client_command("client list", "--json").stdout)["clients"]

    wait_until(list_clients)
    [client] = list_clients()
    backup = back_up(cluster)
    with cluster.pause_mount(mount):
        cluster.kill_servers(3, 4)
        cluster.run_client_command("client evict", client["id"])
        cluster.kill_servers(0, 1, 2)
        start_servers(cluster, [3, 4])
        assert "Only the silent servers" in cluster.run_client_command("metadata restore", "--force", backup).stdout
        enable_shared_client(cluster)
    time.sleep(5)
    with expect_known_failure():
        assert not os.path.exists(mount / "file")
