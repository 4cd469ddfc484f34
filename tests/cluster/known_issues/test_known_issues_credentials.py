"""Known issues of credentials, evictions and quotas."""

import errno
import json
import mmap
import os
import shutil
import time
from pathlib import Path

from harness import MIB, import_package, wait_until
from known_issue import expect_known_failure, mark_known_issue
from system_calls import open_descriptor
from test_metadata_recovery import back_up, start_servers


def restore_all_metadata(cluster, backup):
    servers = cluster.get_servers()
    server_ids = [server["id"] for server in servers]
    cluster.kill_servers(*server_ids)
    for server in servers:
        shutil.rmtree(Path(server["directory"], "raft"))
    start_servers(cluster, server_ids)
    cluster.run_client_command("metadata restore", backup)


@mark_known_issue("a restore gives client.pem the state that it had in the backup")
def test_a_restore_does_not_revive_the_revoked_shared_client(cluster):
    backup = back_up(cluster)
    cluster.run_client_command("credential revoke", "shared-client")
    restore_all_metadata(cluster, backup)
    result = cluster.run_client_command("usage", "/", check=False)
    with expect_known_failure():
        assert result.returncode != 0


@mark_known_issue("a restore loses the evictions after the backup", is_race=True)
def test_a_restore_does_not_undo_an_eviction(cluster):
    mount = cluster.mount()
    (mount / "file").write_bytes(b"data")

    def list_clients():
        return json.loads(cluster.run_client_command("client list", "--json").stdout)["clients"]

    wait_until(list_clients)
    [client] = list_clients()
    backup = back_up(cluster)
    with cluster.pause_mount(mount):
        cluster.run_client_command("client evict", client["id"])
        restore_all_metadata(cluster, backup)
    time.sleep(5)
    with expect_known_failure():
        assert not os.path.exists(mount / "file")


@mark_known_issue("each load of a page needs a lease for stores while the file is open for writing")
def test_sendfile_reads_a_hole_in_a_full_volume(cluster, tmp_path):
    cluster.run_client_command("volume create", "team")
    with import_package().Client(cluster.config) as client:
        client.write_file("/team/file", bytes(2 * MIB))
        client.truncate("/team/file", 4 * MIB)
    cluster.run_client_command("volume set", "team", "--byte-limit", "1MiB")
    path = cluster.mount() / "team/file"
    assert os.statvfs(path).f_bavail == 0
    with (
        open_descriptor(path, os.O_RDWR),
        open_descriptor(path, os.O_RDONLY) as source,
        open(tmp_path / "copy", "wb") as target,
        expect_known_failure(errno.EDQUOT),
    ):
        assert os.sendfile(target.fileno(), source, 3 * MIB, MIB) == MIB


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
