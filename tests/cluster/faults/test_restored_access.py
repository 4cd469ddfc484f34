"""A restore undoes no revocation and no eviction."""

import json
import os
import time

import pytest
from harness import wait_until
from test_metadata_recovery import back_up, erase_stores, list_replica_stores


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=5, drive_size="64MiB")
    return cluster


def restore_all_metadata(cluster, backup):
    directories = {(server_id, store.parent) for server_id, store in list_replica_stores(cluster)}
    erase_stores(cluster, directories)
    return cluster.run_client_command("metadata restore", backup).stdout


@pytest.mark.parametrize("is_extended", [False, True])
def test_a_restore_does_not_revive_the_revoked_shared_client(cluster, is_extended):
    backup = back_up(cluster)
    cluster.run_client_command("credential revoke", "shared-client")
    if is_extended:
        cluster.run_client_command("credential extend", "shared-client")
    output = restore_all_metadata(cluster, backup)
    assert ("shared-client stays revoked" in output) != is_extended
    assert (cluster.run_client_command("usage", "/", check=False).returncode == 0) == is_extended
    cluster.run_client_command("fsck")
    cluster.run_client_command("credential extend", "shared-client")
    cluster.run_client_command("usage", "/")


def test_extend_does_not_revive_a_key_that_was_replaced_after_the_backup(cluster):
    def create_credential(name, directory_name):
        directory = cluster.directory / directory_name
        cluster.run_client_command("credential create", name, "--volume", "own:rw", "--dir", directory)

    cluster.run_client_command("volume create", "own")
    for name in ("kept", "replaced"):
        create_credential(name, name)
    backup = back_up(cluster)
    cluster.run_client_command("credential revoke", "replaced")
    create_credential("replaced", "replacement")
    restore_all_metadata(cluster, backup)
    cluster.run_client_command("credential extend", "kept")
    assert "revoked permanently" in cluster.run_client_command("credential extend", "replaced", check=False).stderr
    rows = json.loads(cluster.run_client_command("credential list", "--json").stdout)["credentials"]
    assert [row["state"] for row in rows] == ["active", "revoked"]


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
    assert not os.path.exists(mount / "file")
    assert (cluster.mount() / "file").read_bytes() == b"data"


def test_a_restore_does_not_revive_the_expired_shared_client(cluster):
    backup = back_up(cluster)
    cluster.run_client_command("credential extend", "shared-client", "--lifetime", "100ms")
    wait_until(lambda: cluster.run_client_command("usage", "/", check=False).returncode != 0)
    # The extension of another credential returns once the drives have the state of every credential.
    cluster.run_client_command("volume create", "own")
    cluster.run_client_command("credential create", "team", "--volume", "own:rw", "--dir", cluster.directory / "team")
    cluster.run_client_command("credential extend", "team")
    restore_all_metadata(cluster, backup)
    assert cluster.run_client_command("usage", "/", check=False).returncode != 0


def test_a_silent_client_can_be_evicted_until_fsck_has_checked_a_restore(cluster):
    restore_all_metadata(cluster, back_up(cluster))
    cluster.run_client_command("client evict", "0123456789abcdef")
    cluster.run_client_command("fsck")
    assert "no client has" in cluster.run_client_command("client evict", "123456789abcdef0", check=False).stderr
