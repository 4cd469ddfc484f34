"""Synced data survives the loss of processes and of servers."""

import json
import os
import subprocess

import pytest
from harness import DCFS, KIB, MIB, kill_processes, make_data, run_dcfs

FILE_SIZES = [0, 1, 4 * KIB, 100 * KIB + 3, 8 * MIB, 21 * MIB + 17]


def write_files(directory):
    directory.mkdir()
    for size in FILE_SIZES:
        (directory / str(size)).write_bytes(make_data(size, size))


def check_files(directory):
    assert sorted(int(path.name) for path in directory.iterdir()) == FILE_SIZES
    for size in FILE_SIZES:
        assert (directory / str(size)).read_bytes() == make_data(size, size)


@pytest.mark.parametrize("parent_directory", ["/dev/shm", "/var/tmp"])
def test_synced_data_survives_sigkill_of_every_process(prepare_cluster, parent_directory):
    cluster = prepare_cluster(parent_directory)
    cluster.create(drives=2)
    mount = cluster.mount()
    write_files(mount / "closed")
    descriptor = os.open(mount / "open", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"synced")
    os.fsync(descriptor)
    os.write(descriptor, make_data(20 * MIB, 1))
    kill_processes([cluster.mount_processes[mount].pid, *(server["pids"][0] for server in cluster.get_servers())])
    with pytest.raises(OSError):
        os.close(descriptor)

    cluster.run_cluster_command("up")
    mount = cluster.mount()
    check_files(mount / "closed")
    assert (mount / "open").read_bytes().startswith(b"synced")
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")


@pytest.mark.smoke
def test_two_destroyed_leaders_lose_nothing_and_are_replaced(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", servers=14)
    write_files(cluster.mount() / "before")
    metadata = cluster.get_status()["metadata"]
    victims = list(dict.fromkeys(metadata["leader_servers"] + metadata["replica_servers"]))[:2]
    cluster.destroy_servers(*victims)

    mount = cluster.mount()
    check_files(mount / "before")
    write_files(mount / "during")
    for victim in victims:
        cluster.wait_for_state(victim, "out")
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")
    assert not set(victims) & set(cluster.get_status()["metadata"]["replica_servers"])

    pieces = cluster.locate(f"/before/{8 * MIB}")[0]["pieces"]
    assert [piece["role"] for piece in pieces] == ["data"] * 8 + ["parity"] * 2
    assert len({piece["server"] for piece in pieces} - set(victims)) == 10
    cluster.destroy_servers(pieces[0]["server"], pieces[1]["server"])
    mount = cluster.mount()
    check_files(mount / "before")
    check_files(mount / "during")


def test_a_server_restarts_from_nothing_and_servers_can_be_added(cluster):
    write_files(cluster.mount() / "files")
    cluster.destroy_servers(0)
    cluster.wait_for_state(0, "down", "out")
    cluster.run_cluster_command("start", "--server", 0)
    cluster.run_cluster_command("add", "--servers", 2)
    cluster.wait_for_state(0, "up")
    cluster.wait_until_healthy()
    assert [server["state"] for server in cluster.get_status()["servers"]] == ["up"] * 14
    cluster.run_client_command("fsck")
    check_files(cluster.mount() / "files")


def test_ride_through_benchmark_restores_redundancy(base_port):
    shape = ["--servers", 16, "--drive-bandwidth", "8MiB", "--bytes-per-server", "48MiB", "--base-port", base_port]
    load = ["--mount-count", 2, "--writers", 4, "--grace-period", "3s", "--healthy-duration", "2s"]
    report = json.loads(run_dcfs("bench", "ride-through", *shape, *load, "--json").stdout)
    assert report["wrong_reads"] == report["failed_operations"] == 0
    assert report["lost_bytes"] > 30 * MIB
    assert report["survivor_imbalance"]["server"] < 2
    assert report["read_back_bytes"] == report["dataset_bytes"] + report["checkpoint_bytes"]
    assert len(report["destroyed_servers"]) == 2
    phases = report["time_breakdown"]["phases"]
    assert "4.5 reads per byte" in phases["rebuild"]["limit_method"]
    assert 4.4 < report["link_bytes_per_lost_byte"] < 16
    for phase in phases.values():
        assert 0 < phase["p50_seconds"] <= phase["p90_seconds"] <= phase["last_seconds"] <= phase["seconds"]
    assert phases["rebuild"]["waits"]["source_drive"] > 0


def test_ride_through_benchmark_fills_the_lost_server_through_existing_mounts(prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=2s", "--set", "rebalance.mode=off", servers=14)
    command = ["bench", "ride-through", "--config", cluster.config, "--mounts", cluster.mount(), "--servers", 14]
    command += ["--bytes-per-server", "8MiB", "--writers", 2, "--grace-period", "2s", "--healthy-duration", "1s"]
    command += ["--read-rate", "8MiB", "--extra-lost-bytes", "32MiB", "--lost-server", 5, "--report-dir", tmp_path]
    text = run_dcfs(*command, "--fault-command", f"kill -KILL {cluster.get_servers()[5]['pids'][0]}").stdout
    assert text == (tmp_path / "report.txt").read_text()
    assert "| rebuild " in (tmp_path / "before-read-back.txt").read_text()
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["lost_servers"] == [5]
    assert 31 * MIB < report["extra_lost_bytes"]["stored"] < report["lost_bytes"]
    assert report["read_back_bytes"] >= report["dataset_bytes"] + 8 * 31 * MIB


def test_ride_through_benchmark_joins_clients_and_waits_for_external_faults(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", "--drive-bandwidth", "16MiB", servers=14)
    command = [DCFS, "bench", "ride-through", "--config", cluster.config, "--external-fault", "--client-count", 2]
    command += ["--mounts", f"{cluster.mount()},{cluster.mount()}", "--servers", 14, "--drive-bandwidth", "16MiB"]
    command += ["--bytes-per-server", "32MiB", "--writers", 2, "--grace-period", "3s", "--healthy-duration", "1s"]
    command += ["--recovery-timeout", "2min", "--json", "--client-index"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    leader, follower = (subprocess.Popen([*map(str, command), str(index)], **options) for index in range(2))
    for line in leader.stderr:
        if "Waiting for a server to fail" in line:
            cluster.destroy_servers(5)
        elif "more servers to fail" in line:
            cluster.destroy_servers(6, 7)
    report = json.loads(leader.communicate()[0])
    assert follower.communicate()[0] == ""
    assert leader.returncode == follower.returncode == 0
    assert (report["lost_servers"], report["destroyed_servers"]) == ([5], [6, 7])
    assert report["lost_bytes"] > 20 * MIB
    assert report["read_back_bytes"] == report["dataset_bytes"] + report["checkpoint_bytes"]
