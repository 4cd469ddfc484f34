"""Team credentials through the commands, a mount and the Python package."""

import errno
import json
import mmap
import os
import stat

import pytest
from harness import MIB, import_package, make_data, run_dcfs, wait_until
from system_calls import expect_errno

NOBODY = 65534


def mount_as_team(cluster, name, *arguments):
    """Returns the mount point and the configuration of a new credential."""
    config = cluster.directory / name / "client.toml"
    cluster.run_client_command("credential create", name, "--dir", config.parent, *arguments)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "config", config)
        return cluster.mount(), config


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
