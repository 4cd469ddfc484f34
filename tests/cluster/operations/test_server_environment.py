"""Servers whose addresses change, whose `directory` fills up, or that lack io_uring."""

import contextlib
import json
import os
import re
import shutil

import pytest
from harness import DCFS, MIB, make_data, run_command, wait_until
from io_uring import IO_URING_SETUP
from system_calls import forbid_system_call

SERVER_COUNT = 6
DATA = make_data(3 * MIB, seed=1)


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=SERVER_COUNT, drive_size="64MiB")
    (cluster.mount() / "before").write_bytes(DATA)
    cluster.kill_servers(*range(SERVER_COUNT))
    return cluster


def is_healthy(cluster):
    output = cluster.run_client_command("status", "--json", check=False).stdout
    return bool(output) and json.loads(output).get("health") == "healthy"


def check_files(cluster):
    wait_until(lambda: is_healthy(cluster))
    mount = cluster.mount()
    assert (mount / "before").read_bytes() == DATA
    (mount / "after").write_bytes(DATA)
    cluster.run_client_command("fsck")


def test_every_address_changes(cluster):
    for path in [cluster.directory / "cluster.json", cluster.config, *cluster.directory.glob("config/*.toml")]:
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + 64), path.read_text()))
    cluster.run_cluster_command("up")
    check_files(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_servers_warn_of_a_full_directory_and_recover_from_it(cluster):
    disk = cluster.directory / "disk"
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=16M", "tmpfs", disk)
    try:
        for server in cluster.get_servers():
            shutil.copytree(f"{server['directory']}/raft", disk / f"{server['id']}/raft")
            config = cluster.directory / f"config/server-{server['id']}.toml"
            config.write_text(
                re.sub(r"(?m)^directory = .*", f'directory = "{disk}/{server["id"]}"', config.read_text())
            )
        cluster.run_cluster_command("up")

        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - MIB))
        wait_until(lambda: "of 16" in cluster.run_client_command("status", check=False).stdout)
        with contextlib.suppress(OSError), open(disk / "filler", "ab") as filler:
            filler.write(bytes(2 * MIB))
        wait_until(lambda: "has failed" in (cluster.directory / "logs/server-0.log").read_text(), timeout=120)
        cluster.kill_servers(1)
        (disk / "1/owner").rename(disk / "old-owner")
        cluster.run_cluster_command("start", "--server", 1)

        (disk / "filler").unlink()
        check_files(cluster)
        assert all(server["state"] == "up" for server in cluster.get_status()["servers"])
        assert "of 16" not in cluster.run_client_command("status").stdout
    finally:
        run_command("umount", "--lazy", disk)


def forbid_io_uring():
    """Installs a seccomp filter that fails io_uring_setup with EPERM, as container runtimes do."""
    forbid_system_call(IO_URING_SETUP)


def test_a_server_without_io_uring_refuses_to_start(cluster):
    for server_id in range(1, SERVER_COUNT):
        cluster.run_cluster_command("start", "--server", server_id)
    config = cluster.directory / "config/server-0.toml"
    result = run_command(DCFS, "server", "--config", config, check=False, preexec_fn=forbid_io_uring, timeout=30)
    assert result.returncode != 0
    assert "cannot create an io_uring" in result.stderr and "seccomp" in result.stderr
