"""The upgrade commands, with one program. previous_release.py runs them with two releases."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import DCFS, wait_until
from training_job import run_training_job

MAX_LEVEL = 6


def create_unfinalized_cluster(prepare_cluster, *arguments, servers=5):
    cluster = prepare_cluster()
    cluster.create("--set", "cluster.feature_level=2", *arguments, servers=servers)
    cluster.wait_until_healthy()
    return cluster


def get_upgrade_status(cluster):
    return json.loads(cluster.run_client_command("upgrade status", "--json").stdout)


def make_restart_command(cluster, program=DCFS):
    return f"{program} cluster start --dir {cluster.directory} --server {{id}}"


def test_a_job_outlasts_an_interrupted_rolling_restart_and_the_finalization(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster, "--racks", 5, servers=7)
    start_times = [server["process_start_time"] for server in cluster.get_servers()]
    command = "test {host} = 127.0.0.1 && " + make_restart_command(cluster)
    with run_training_job("job", [cluster.mount(), cluster.mount()]):
        failing_command = "test {id} != 6 && " + command
        result = cluster.run_client_command("upgrade run", "--all", "--restart-command", failing_command, check=False)
        assert (result.returncode, "the restart command of server 6: exit status 1" in result.stderr) == (1, True)
        assert [server["id"] for server in cluster.get_status()["servers"] if server["mode"] != "in_service"] == [1, 6]

        result = cluster.run_client_command("upgrade run", "--all", "--restart-command", command)
        restarts = [line for line in result.stderr.splitlines() if "restarting" in line]
        assert restarts[:2] == ["[1/5] restarting server 1", "[1/5] restarting server 6"]
        assert all(server["process_start_time"] not in start_times for server in cluster.get_servers())
        assert "not finalized" in cluster.run_client_command("status").stdout
        assert get_upgrade_status(cluster)["feature_level"] == 2

        cluster.run_client_command("upgrade finalize")
    status = get_upgrade_status(cluster)
    assert (status["feature_level"], status["min_client_level"], status["finalized"]) == (MAX_LEVEL, 2, True)
    assert "not finalized" not in cluster.run_client_command("status").stdout
    assert cluster.get_status()["rebuild"]["bytes_rebuilt"] == 0


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_run_resumes_after_a_restart_has_split_the_domain_in_maintenance(prepare_cluster, is_stopped):
    cluster = prepare_cluster()
    cluster.create("--racks", 5, "--set", "metadata.shards=1", servers=6, drive_size="64MiB")
    cluster.run_client_command("config set", "layout.max_pieces_per_rack", 2)
    for path in cluster.directory.glob("config/server-*.toml"):
        path.write_text(path.read_text().replace("\nrack =", "\nplacement_rack ="))
    arguments = ["upgrade run", "--all", "--timeout", "20s", "--restart-command"]
    assert cluster.run_client_command(*arguments, make_restart_command(cluster) + " && false", check=False).returncode

    def list_split_ids():
        servers = cluster.get_status()["servers"]
        return [server["id"] for server in servers if server["mode"] == "maintenance" and server["state"] == "up"]

    wait_until(lambda: list_split_ids() == [0, 5])
    if is_stopped:
        cluster.kill_servers(0, 5)
        wait_until(lambda: not list_split_ids())
    cluster.run_client_command(*arguments, make_restart_command(cluster))
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"in_service"}


def test_a_run_restarts_only_the_servers_of_another_version(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster)
    cluster.run_client_command("upgrade run", "--restart-command", "false {id}")
    arguments = ["--restart-command", "true {id}", "--target-version", "9.9"]
    result = cluster.run_client_command("upgrade run", *arguments, check=False)
    assert result.returncode == 1
    assert "after its restart, expected 9.9" in result.stderr
    assert "server 1" not in result.stderr


def test_a_run_fails_if_its_command_restarts_nothing(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster)
    result = cluster.run_client_command("upgrade run", "--all", "--restart-command", "true {id}", check=False)
    assert result.returncode == 1
    assert "server 0 has the same process" in result.stderr


def test_a_second_run_restarts_nothing(prepare_cluster, tmp_path):
    cluster = create_unfinalized_cluster(prepare_cluster)

    def run_upgrade(command):
        return cluster.run_client_command("upgrade run", "--all", "--restart-command", command, check=False)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_upgrade, f"cd {tmp_path}; touch first-{{id}}; until test -e end; do sleep 0.1; done; false")
        try:
            wait_until((tmp_path / "first-0").exists)
            result = run_upgrade("false {id}")
        finally:
            (tmp_path / "end").touch()
    assert "another rolling restart" in result.stderr


def test_a_run_begins_with_a_server_that_is_down(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster)
    cluster.kill_servers(3)
    cluster.wait_for_state(3, "down")
    arguments = ["--all", "--timeout", "10s", "--restart-command", "false {id}"]
    assert "command of server 3" in cluster.run_client_command("upgrade run", *arguments, check=False).stderr


def test_a_rollback_restarts_a_server_on_which_the_new_release_has_not_started(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster)
    arguments = ["--restart-command", "false {id}", "--target-version", "9.9"]
    assert "command of server 0" in cluster.run_client_command("upgrade run", *arguments, check=False).stderr
    cluster.kill_servers(0)
    cluster.wait_for_state(0, "down")
    cluster.run_client_command("upgrade run", "--timeout", "20s", "--restart-command", make_restart_command(cluster))
    assert {(server["state"], server["mode"]) for server in cluster.get_status()["servers"]} == {("up", "in_service")}


def test_bad_arguments_change_no_level(prepare_cluster):
    cluster = create_unfinalized_cluster(prepare_cluster)
    for name, *arguments, expected_error in [
        ("config set", "cluster.feature_level", 3, "dcfs upgrade finalize"),
        ("upgrade finalize", "--min-client-level", MAX_LEVEL + 1, f"the minimum client level is {MAX_LEVEL + 1}"),
        ("upgrade finalize", "--min-client-level", "new", "--min-client-level"),
        ("upgrade run", "--restart-command", "true", "expected {id} or {host}"),
    ]:
        result = cluster.run_client_command(name, *arguments, check=False)
        assert result.returncode != 0
        assert expected_error in result.stderr
    assert get_upgrade_status(cluster)["feature_level"] == 2


@pytest.mark.parametrize("level", [1, MAX_LEVEL + 1])
def test_a_cluster_cannot_start_at_an_unsupported_level(prepare_cluster, level):
    result = prepare_cluster().create("--set", f"cluster.feature_level={level}", servers=5, check=False)
    assert result.returncode == 1
    assert "cluster.feature_level" in result.stderr
