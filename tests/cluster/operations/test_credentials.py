"""Team credentials through the commands, a mount and the Python package."""

import contextlib
import errno
import fcntl
import json
import mmap
import os
import shutil
import stat
import threading
import time
from pathlib import Path

import pytest
from harness import MIB, import_package, make_data, run_dcfs, wait_until
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, expect_errno, open_descriptor
from teams import mount_as_team
from test_metadata_recovery import back_up, start_servers

NOBODY = 65534


def test_a_team_uses_only_its_volumes_until_its_revocation(cluster):
    root = cluster.mount()
    data = make_data(9 * MIB, seed=1)
    for volume in ("own", "shared", "foreign"):
        cluster.run_client_command("volume create", volume)
        (root / volume / "file").write_bytes(data)
    mount, config = mount_as_team(cluster, "team", "--volume", "own:rw", "--volume", "shared:ro")

    assert sorted(os.listdir(mount)) == ["own", "shared"] and not (mount / "foreign").exists()
    (mount / "own/copy").write_bytes((mount / "shared/file").read_bytes())
    assert (root / "own/copy").read_bytes() == data
    for change in (lambda path: path.open("ab"), os.unlink, lambda path: path.with_name("new").touch()):
        with expect_errno(errno.EROFS):
            change(mount / "shared/file")
    with expect_errno(errno.EACCES):
        (mount / "new").mkdir()
    run_dcfs("trash", "add", "--config", config, "/own/copy")
    assert json.loads(run_dcfs("usage", "--config", config, "--json", "/").stdout)["bytes"] == 3 * len(data)

    for command, *arguments, message in [
        ("credential create", "team", "--volume", "own:rw", "credential team already exists"),
        ("credential create", "other", "--volume", "own", '"own" is not VOLUME:rw or VOLUME:ro'),
        ("credential create", "other", "--volume", "absent:ro", 'volume "absent" does not exist'),
        ("credential create", "other", "--volume", "/:rw", "/ is not a volume"),
    ]:
        result = cluster.run_client_command(command, *arguments, "--dir", cluster.directory / "other", check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
    assert os.listdir(cluster.directory / "other") == []

    cluster.run_client_command("credential revoke", "team")
    wait_until(lambda: not os.path.exists(mount / "own/file"))
    with expect_errno(errno.EACCES):
        (mount / "own/file").read_bytes()
    assert "credential team was revoked" in run_dcfs("usage", "--config", config, "/own", check=False).stderr
    (row,) = json.loads(cluster.run_client_command("credential list", "--json").stdout)["credentials"]
    assert (row["name"], row["state"], row["volumes"]) == ("team", "revoked", ["own:rw", "shared:ro"])

    cluster.run_client_command("credential revoke", "shared-client")
    wait_until(lambda: not os.path.exists(root / "own/file"))
    cluster.run_client_command("credential extend", "shared-client")
    wait_until(lambda: os.path.exists(root / "own/file"))


def test_a_refused_command_reports_no_outage(cluster):
    config = cluster.directory / "team/client.toml"
    cluster.run_client_command("volume create", "own")
    cluster.run_client_command("credential create", "team", "--dir", config.parent, "--volume", "own:rw")
    result = run_dcfs("events", "--config", config, check=False)
    assert result.returncode != 0 and "ListEvents" in result.stderr and "quorum" not in result.stderr, result.stderr


def test_squashed_root_acts_as_nobody(cluster):
    cluster.run_client_command("volume create", "own")
    volume = cluster.mount() / "own"
    volume.chmod(0o1777)
    for name, user_id in (("of-root", 0), ("of-user", 1000)):
        (volume / name).write_bytes(b"secret")
        (volume / name).chmod(0o600)
        os.chown(volume / name, user_id, user_id)
    mount, config = mount_as_team(cluster, "team", "--volume", "own:rw", "--squash-root")

    path = mount / "own/new"
    path.write_bytes(b"data")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"D"
        assert (volume / "new").read_bytes() == b"Data"
    assert path.stat().st_uid == NOBODY
    with import_package().Client(config) as client:
        client.mkdir("/own/directory")
        assert client.stat("/own/directory").st_uid == NOBODY
    for name in ("of-root", "of-user"):
        for access in (open, os.unlink, lambda target: os.chmod(target, 0o666), lambda target: os.truncate(target, 0)):
            with pytest.raises(PermissionError):
                access(mount / "own" / name)
    for change in (
        lambda: os.chown(path, 0, 0),
        lambda: path.chmod(0o4755),
        lambda: os.mknod(mount / "own/device", stat.S_IFCHR | 0o600, os.makedev(1, 3)),
    ):
        with expect_errno(errno.EPERM):
            change()


def test_a_shard_without_the_cluster_map_does_not_serve_the_revoked_shared_client(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=10)
    servers = cluster.get_servers()
    manager_ids, shard_ids = (
        {server["id"] for server in servers if list(Path(server["directory"], "raft").glob(f"{group}-*"))}
        for group in (0, 1)
    )
    late_ids = set(sorted(manager_ids, key=shard_ids.__contains__)[:3])
    assert len(shard_ids - late_ids) >= 3
    with import_package().Client(cluster.config) as client:
        client.write_file("/file", b"data")
        cluster.run_client_command("credential revoke", "shared-client")
        wait_until(lambda: cluster.run_client_command("status", check=False).returncode != 0)
        cluster.kill_servers(*range(len(servers)))
        start_servers(cluster, set(range(len(servers))) - late_ids)
        errors = []

        def remove_file():
            with pytest.raises(OSError) as error:
                client.unlink("/file")
            errors.append(error.value)

        thread = threading.Thread(target=remove_file)
        thread.start()
        thread.join(10)
        start_servers(cluster, late_ids)
        thread.join()
    assert len(errors) == 1


def test_commands_select_the_valid_credential_of_a_name_after_a_restore(cluster):
    cluster.run_client_command("volume create", "own")
    names = [f"team{index}" for index in range(6)]
    for name in names:
        for index in range(3):
            if index > 0:
                cluster.run_client_command("credential revoke", name)
            directory = cluster.directory / f"{name}-{index}"
            cluster.run_client_command("credential create", name, "--volume", "own:rw", "--dir", directory)
    backup = back_up(cluster)
    server_ids = [server["id"] for server in cluster.get_servers()]
    cluster.kill_servers(*server_ids)
    for server in cluster.get_servers():
        shutil.rmtree(Path(server["directory"], "raft"))
    start_servers(cluster, server_ids)
    cluster.run_client_command("metadata restore", backup)
    for command, expected_states in (("extend", {"active", "revoked"}), ("revoke", {"revoked"})):
        for name in names:
            cluster.run_client_command(f"credential {command}", name)
        rows = json.loads(cluster.run_client_command("credential list", "--json").stdout)["credentials"]
        assert {row["state"] for row in rows} == expected_states


def test_a_wait_for_a_lock_ends_after_a_short_expiry(cluster):
    cluster.run_client_command("volume create", "own")
    config = cluster.directory / "team/client.toml"
    cluster.run_client_command("credential create", "team", "--volume", "own:rw", "--dir", config.parent)
    package = import_package()
    with package.Client(cluster.config) as client, client.open_raw("/own/lock", os.O_RDWR | os.O_CREAT) as holder:
        holder.flock(fcntl.LOCK_EX)

        def wait_for_lock():
            with contextlib.suppress(OSError), package.Client(config) as team:
                file = team.open_raw("/own/lock", os.O_RDWR)
                is_open.set()
                file.flock(fcntl.LOCK_EX)

        is_open = threading.Event()
        waiter = threading.Thread(target=wait_for_lock, daemon=True)
        waiter.start()
        assert is_open.wait(30)
        time.sleep(1)
        cluster.run_client_command("credential extend", "team", "--lifetime", "1s")
        time.sleep(2.5)
        cluster.run_client_command("credential extend", "team", "--lifetime", "1d")
        time.sleep(4)
        holder.flock(fcntl.LOCK_UN)
        waiter.join(20)
        assert not waiter.is_alive()


def test_squashed_root_can_punch_a_file_that_it_may_only_write(cluster):
    cluster.run_client_command("volume create", "own")
    path = cluster.mount() / "own/file"
    path.write_bytes(b"secret")
    path.chmod(0o622)
    mount, _ = mount_as_team(cluster, "team", "--volume", "own:rw", "--squash-root")
    with open_descriptor(mount / "own/file", os.O_WRONLY) as descriptor:
        allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2)
    assert path.read_bytes() == b"\0\0cret"
    with expect_errno(errno.EACCES):
        (mount / "own/file").read_bytes()
