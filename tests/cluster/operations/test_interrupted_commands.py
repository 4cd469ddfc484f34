"""Operator commands that are interrupted, repeated, or cannot write their output."""

import subprocess

import pytest
from harness import DCFS


def test_an_interrupted_first_up_can_be_repeated(prepare_cluster):
    cluster = prepare_cluster()
    shape = ["--servers", "6", "--drive-size", "64MiB", "--base-port", str(cluster.base_port)]
    with subprocess.Popen([DCFS, "cluster", "up", "--dir", cluster.directory, *shape]) as process:
        while process.poll() is None and not (cluster.directory / "credentials").exists():
            pass
        process.terminate()
    cluster.run_cluster_command("up", *shape)
    assert cluster.get_status()["accepts_writes"]


def test_a_rolling_restart_begins_with_the_server_in_maintenance(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    cluster.wait_until_healthy()
    cluster.run_client_command("maintenance enter", "--server", 2)
    cluster.kill_servers(2)
    start_times = [server["process_start_time"] for server in cluster.get_servers()]
    cluster.run_cluster_command("restart")
    assert all(server["process_start_time"] not in start_times for server in cluster.get_servers())
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"in_service"}


def test_a_repeated_init_refuses_other_settings(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=2m", servers=5, drive_size="64MiB")
    cluster.run_client_command("init", "--set", "rebuild.grace_period=120s")
    result = cluster.run_client_command("init", "--set", "rebuild.grace_period=3m", check=False)
    assert result.returncode == 1
    assert "dcfs config set rebuild.grace_period" in result.stderr


@pytest.mark.parametrize("arguments", [["--version"], ["manual"]], ids=["short", "long"])
def test_a_command_fails_if_its_output_is_lost(arguments):
    with open("/dev/full", "w") as output:
        result = subprocess.run([DCFS, *arguments], stdout=output, stderr=subprocess.PIPE, text=True, check=False)
    assert result.returncode == 1
    assert "cannot write" in result.stderr


def test_an_upgrade_does_not_end_the_maintenance_that_an_operator_began(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    cluster.wait_until_healthy()

    def run_upgrade():
        return cluster.run_client_command("upgrade run", "--all", "--restart-command", "false {id}", check=False).stderr

    cluster.run_client_command("maintenance enter", "--server", 2)
    assert "dcfs maintenance leave --server 2" in run_upgrade()
    assert [server["id"] for server in cluster.get_status()["servers"] if server["mode"] != "in_service"] == [2]
    cluster.run_client_command("maintenance leave", "--server", 2)
    for _ in range(2):  # The second run resumes the maintenance that the first one began.
        assert "the restart command of server 0" in run_upgrade()
