"""A rehearsal or a moved copy and its original ignore each other. See docs/operator/recovery.md, Rehearsals."""

import json
import re
import shutil
import time
import tomllib
from pathlib import Path

import pytest
from harness import make_data, run_dcfs, wait_until
from test_metadata_recovery import back_up, enable_shared_client, erase_stores, list_replica_stores, start_servers

COPY_IDS = range(5)
# A manager calls each absent server at least every 8 s.
CONTACT_DURATION = 10


def get_server_config(cluster, server_id):
    return cluster.directory / f"config/server-{server_id}.toml"


def get_address(cluster, server_id):
    return tomllib.loads(get_server_config(cluster, server_id).read_text())["address"]


def set_seeds(config, addresses):
    text, count = re.subn(
        r"^servers = \[[^\]]*\]", f"servers = {json.dumps(addresses)}", config.read_text(), flags=re.M
    )
    assert count == 1
    config.write_text(text)


def restart_with_seeds(cluster, server_id, addresses, erases_directory=False):
    cluster.kill_servers(server_id)
    if erases_directory:
        shutil.rmtree(Path(cluster.get_servers()[server_id]["directory"], "raft"))
    set_seeds(get_server_config(cluster, server_id), addresses)
    start_servers(cluster, [server_id])


def get_state(cluster, server_id):
    return cluster.get_status()["servers"][server_id]["state"]


@pytest.fixture
def original(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=8, drive_size="64MiB")
    return cluster


@pytest.fixture
def copy(prepare_cluster, original):
    """Five stopped, blank machines with the credentials of `original`."""
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=len(COPY_IDS), drive_size="64MiB")
    cluster.destroy_servers(*COPY_IDS)
    shutil.copytree(original.directory / "credentials", cluster.directory / "credentials", dirs_exist_ok=True)
    return cluster


@pytest.fixture
def rehearsal(original, copy):
    start_servers(copy, COPY_IDS)
    copy.run_client_command("metadata restore", "--rehearsal", back_up(original))
    enable_shared_client(copy)
    return copy


def test_a_recovery_ignores_a_rehearsal_that_a_server_lists(original, rehearsal):
    data = make_data(4096, seed=1)
    (original.mount() / "file").write_bytes(data)
    restart_with_seeds(original, 7, [get_address(original, 0), get_address(rehearsal, 0)])
    # Of two servers with one id, a survey would keep the first.
    original.kill_servers(0, 1)
    result = original.run_client_command("metadata recover-quorum", check=False)
    assert result.stderr.strip().endswith("there is nothing to recover")
    start_servers(original, [0, 1])
    assert list_replica_stores(original, "superseded") == []
    assert (original.mount() / "file").read_bytes() == data


@pytest.mark.parametrize("command", ["recover-quorum", "confirm-addresses"])
def test_a_command_refuses_a_configuration_with_both_clusters(original, rehearsal, command):
    set_seeds(original.config, [get_address(rehearsal, 0), get_address(original, 1)])
    result = original.run_client_command(f"metadata {command}", check=False)
    assert f"{get_address(rehearsal, 0)} belongs to a rehearsal" in result.stderr


def test_a_new_client_uses_a_rehearsal_only_if_it_lists_no_other_server(original, rehearsal):
    set_seeds(original.config, [*(get_address(rehearsal, index) for index in COPY_IDS), get_address(original, 0)])
    for _ in range(5):
        assert original.get_status()["metadata"]["garbage_collection"] == "on"
    original.kill_servers(0)
    result = original.run_client_command("status", check=False)
    assert result.returncode != 0
    assert "garbage collection is off" not in result.stdout

    rehearsal.kill_servers(0)
    assert rehearsal.get_status()["metadata"]["garbage_collection"] != "on"


def test_a_server_with_an_empty_directory_ignores_a_rehearsal(original, rehearsal):
    restart_with_seeds(original, 7, [get_address(rehearsal, 0), get_address(original, 6)], erases_directory=True)
    time.sleep(CONTACT_DURATION)
    assert get_state(rehearsal, 7) != "up"
    original.wait_for_state(7, "up")


def test_a_rehearsal_refuses_the_drives_of_a_server_that_lists_only_it(original, rehearsal):
    mount = original.mount()
    for index in range(20):
        (mount / f"file-{index}").write_bytes(make_data(1 << 20, seed=index))
    original.kill_servers(*range(7))
    restart_with_seeds(original, 7, [get_address(rehearsal, 0)], erases_directory=True)
    log = original.directory / "logs/server-7.log"
    wait_until(lambda: "this is a rehearsal" in log.read_text() or get_state(rehearsal, 7) == "up")
    assert get_state(rehearsal, 7) != "up"


def test_a_server_of_a_rehearsal_returns_to_it_without_its_directory(rehearsal):
    rehearsal.kill_servers(4)
    rehearsal.wait_for_state(4, "down", "out")
    restart_with_seeds(rehearsal, 4, [get_address(rehearsal, index) for index in COPY_IDS], erases_directory=True)
    rehearsal.wait_for_state(4, "up")


def test_an_upgraded_mount_does_not_change_to_a_rehearsal(original, rehearsal):
    mount = original.mount()
    (mount / "file").touch()
    set_seeds(original.config, [get_address(rehearsal, 0)])
    result = run_dcfs("mount", "--upgrade", mount, check=False)
    assert result.returncode != 0
    assert [path.name for path in mount.iterdir()] == ["file"]


def test_a_restore_within_a_rehearsal_does_not_call_the_original(original, rehearsal):
    erase_stores(rehearsal, list_replica_stores(rehearsal, 0), list(COPY_IDS))
    rehearsal.run_client_command("metadata restore", original.directory / "metadata.backup")
    assert original.get_status()["metadata"]["garbage_collection"] == "on"


def test_a_rehearsal_on_blank_drives_records_no_revocation(original, rehearsal):
    rehearsal.kill_servers(*COPY_IDS)
    for server in rehearsal.get_servers():
        shutil.rmtree(Path(server["directory"], "raft"))
    start_servers(rehearsal, COPY_IDS)
    result = rehearsal.run_client_command("metadata restore", "--rehearsal", original.directory / "metadata.backup")
    assert "shared-client is suspended" in result.stdout
    assert "stays revoked" not in result.stdout


def test_a_move_is_refused_while_the_original_runs_with_the_same_ids(prepare_cluster):
    original, copy = prepare_cluster(), prepare_cluster()
    for cluster in (original, copy):
        cluster.create("--set", "metadata.shards=1", servers=len(COPY_IDS), drive_size="64MiB")
    copy.destroy_servers(*COPY_IDS)
    shutil.copytree(original.directory / "credentials", copy.directory / "credentials", dirs_exist_ok=True)
    start_servers(copy, COPY_IDS)
    result = copy.run_client_command("metadata restore", "--move", back_up(original), check=False)
    assert f"server 0 at {get_address(original, 0)} is running" in result.stderr
    assert list_replica_stores(copy) == []


@pytest.mark.parametrize("cause", ["removed_server", "seed"])
def test_blank_machines_ignore_a_cluster_that_calls_them(original, copy, cause):
    addresses = [get_address(copy, index) for index in COPY_IDS]
    if cause == "seed":
        for server_id in range(2):
            restart_with_seeds(original, server_id, [addresses[0], get_address(original, 2)])
    else:
        original.run_client_command("drain", "--server", 7)
        original.run_client_command("remove", "--server", 7)
        original.kill_servers(7)
        config = get_server_config(copy, 0)
        config.write_text(config.read_text().replace(addresses[0], get_address(original, 7)))
        addresses[0] = get_address(original, 7)
    for config in (copy.config, *(get_server_config(copy, index) for index in COPY_IDS)):
        set_seeds(config, addresses)
    start_servers(copy, COPY_IDS)
    time.sleep(CONTACT_DURATION)
    assert copy.run_client_command("status", "--json", check=False).stdout == ""
    if cause == "removed_server":
        copy.run_client_command("metadata restore", "--rehearsal", back_up(original))


def test_blank_machines_ignore_a_cluster_with_an_absent_server_at_their_address(original, copy):
    original.kill_servers(0)
    addresses = [get_address(original, 0), *(get_address(copy, index) for index in COPY_IDS[1:])]
    config = get_server_config(copy, 0)
    config.write_text(config.read_text().replace(get_address(copy, 0), addresses[0]))
    for server_id in COPY_IDS:
        set_seeds(get_server_config(copy, server_id), addresses)
    set_seeds(copy.config, addresses[1:])
    start_servers(copy, COPY_IDS)
    time.sleep(CONTACT_DURATION)
    assert copy.run_client_command("status", "--json", check=False).stdout == ""
    assert get_state(original, 0) != "up"


def test_a_rehearsal_serves_its_clients_although_a_listed_machine_has_missed_the_restore(original, copy):
    start_servers(copy, COPY_IDS[1:])
    copy.run_client_command("metadata restore", "--rehearsal", back_up(original))
    enable_shared_client(copy)
    start_servers(copy, COPY_IDS[:1])
    copy.wait_for_state(0, "up")


def test_a_blank_machine_that_lists_only_itself_ignores_the_cluster_of_an_absent_server(original, copy):
    original.kill_servers(0)
    original.wait_for_state(0, "down", "out")
    config = get_server_config(copy, 0)
    config.write_text(config.read_text().replace(get_address(copy, 0), get_address(original, 0)))
    set_seeds(config, [get_address(original, 0)])
    start_servers(copy, [0])
    deadline = time.monotonic() + CONTACT_DURATION
    while time.monotonic() < deadline:
        assert get_state(original, 0) != "up"
    assert "add one of its running servers" in (copy.directory / "logs/server-0.log").read_text()

    restart_with_seeds(copy, 0, [get_address(original, 1)])
    original.wait_for_state(0, "up")


def test_a_server_that_lists_only_itself_returns_with_its_drives_and_without_its_directory(original):
    (original.mount() / "file").write_bytes(make_data(1 << 20, seed=1))
    original.kill_servers(0)
    set_seeds(original.config, [get_address(original, 1)])
    original.wait_for_state(0, "down", "out")
    restart_with_seeds(original, 0, [get_address(original, 0)], erases_directory=True)
    original.wait_for_state(0, "up")


@pytest.mark.parametrize("option", ["--rehearsal", "--move"])
def test_a_restore_on_blank_drives_does_not_revive_the_revoked_shared_client(original, copy, option):
    backup = back_up(original)
    original.run_client_command("credential revoke", "shared-client")
    original.kill_servers(*range(8))
    start_servers(copy, COPY_IDS)
    output = copy.run_client_command("metadata restore", option, backup).stdout
    assert "shared-client is suspended" in output
    assert "may not record the revocations" in output
    result = copy.run_client_command("usage", "/", check=False)
    assert result.returncode != 0
    assert "dcfs credential extend shared-client" in result.stderr

    enable_shared_client(copy)
