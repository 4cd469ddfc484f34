"""Growth, draining, maintenance and other codes, on running clusters."""

import contextlib
import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness import KIB, MIB, make_data, run_dcfs, wait_until


def write_files(directory, count, size):
    directory.mkdir()
    for index in range(count):
        (directory / str(index)).write_bytes(make_data(size, index))


def check_files(directory, count, size):
    for index in range(count):
        assert (directory / str(index)).read_bytes() == make_data(size, index)


@contextlib.contextmanager
def run_workload(cluster):
    """Writes, reads back on another mount and deletes files until the block ends. Any failure is raised."""
    writer, reader = cluster.mount(), cluster.mount()
    is_done = Event()

    def run_operations():
        for index in itertools.count():
            data = make_data(3 * MIB + index, index)
            (writer / f"load-{index}").write_bytes(data)
            assert (reader / f"load-{index}").read_bytes() == data
            if index >= 4:
                (writer / f"load-{index - 4}").unlink()
            if is_done.wait(0.05):
                return

    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_operations)
        try:
            yield
        finally:
            is_done.set()
        result.result()


def list_fills(status):
    return [server["used_raw_bytes"] / server["drives"][0]["raw_bytes"] for server in status["servers"]]


@pytest.mark.slow
def test_added_servers_of_another_size_take_their_share_by_copy(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "layout.piece_size=128KiB", servers=16, drive_size="512MiB")
    write_files(cluster.mount() / "files", 32, 32 * MIB)
    cluster.run_cluster_command("add", "--servers", 4, "--drive-size", "768MiB")
    with run_workload(cluster):
        wait_until(lambda: max(fills := list_fills(cluster.get_status())) < 1.3 * min(fills))
    status = cluster.get_status()
    assert status["rebuild"]["bytes_rebuilt"] == 0
    assert status["rebalance"]["bytes_copied"] <= 1.2 * 1280 * MIB * 4 * 768 / (16 * 512 + 4 * 768)
    cluster.destroy_servers(16, 17)
    check_files(cluster.mount() / "files", 32, 32 * MIB)


def test_drained_servers_and_drives_are_removed_without_a_rebuild(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", drives=2)
    write_files(cluster.mount() / "files", 8, 17 * MIB)
    leader = cluster.get_status()["metadata"]["leader_servers"][0]
    server, drive = ["--server", leader], ["--server", 11, "--drive", 1]
    assert "drain it first" in cluster.run_client_command("remove", *server, check=False).stderr
    with run_workload(cluster):
        for target in (server, drive):
            cluster.run_client_command("drain", *target, "--timeout", "60s")
            cluster.run_client_command("remove", *target)
        cluster.destroy_servers(leader)
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert status["rebuild"]["bytes_rebuilt"] == 0
    assert status["servers"][leader]["mode"] == status["servers"][11]["drives"][1]["mode"] == "removed"
    assert leader not in status["metadata"]["replica_servers"]
    cluster.run_client_command("fsck")

    first, second = [server_id for server_id in range(11) if server_id != leader][:2]
    cluster.run_client_command("drain", "--server", first, "--no-wait")
    refusal = cluster.run_client_command("drain", "--server", second, check=False)
    assert refusal.returncode == 1 and "9 failure domains would remain" in refusal.stderr
    cluster.run_client_command("drain", "--server", first, "--cancel")
    cluster.run_cluster_command("down")
    cluster.run_cluster_command("up")
    check_files(cluster.mount() / "files", 8, 17 * MIB)


@pytest.mark.slow
def test_maintenance_and_a_rolling_restart_rebuild_nothing_and_fail_nothing(cluster):
    write_files(cluster.mount() / "files", 8, 17 * MIB)
    leader = cluster.get_status()["metadata"]["leader_servers"][0]
    with run_workload(cluster):
        cluster.run_client_command("maintenance enter", "--server", leader)
        cluster.kill_servers(leader)
        early_exit = cluster.run_client_command("maintenance leave", "--server", leader, "--timeout", "6s", check=False)
        assert "it is not up" in early_exit.stderr
        assert cluster.get_status()["servers"][leader]["state"] == "down"
        cluster.run_cluster_command("start", "--server", leader)
        cluster.run_client_command("maintenance leave", "--server", leader, "--timeout", "60s")
        start_times = [server["process_start_time"] for server in cluster.get_servers()]
        cluster.run_cluster_command("restart")
    assert all(server["process_start_time"] not in start_times for server in cluster.get_servers())
    status = cluster.get_status()
    assert (status["health"], status["rebuild"]["bytes_rebuilt"]) == ("healthy", 0)
    cluster.run_client_command("fsck")


@pytest.mark.parametrize("data_count, parity_count", [(8, 3), (16, 4)])
def test_a_code_survives_as_many_losses_as_it_has_parity_pieces(prepare_cluster, data_count, parity_count):
    cluster = prepare_cluster()
    code = ["--set", f"layout.data_pieces={data_count}", "--set", f"layout.parity_pieces={parity_count}"]
    cluster.create(*code, "--set", "rebuild.grace_period=3s", servers=data_count + 2 * parity_count)
    write_files(cluster.mount() / "before", 4, 33 * MIB)
    assert cluster.get_status()["code"]["current"] == f"{data_count}+{parity_count}"
    roles = [piece["role"] for piece in cluster.locate("/before/0")[0]["pieces"]]
    assert roles == ["data"] * data_count + ["parity"] * parity_count

    cluster.destroy_servers(*range(parity_count))  # The first servers have the manager's replicas.
    mount = cluster.mount()
    check_files(mount / "before", 4, 33 * MIB)
    write_files(mount / "during", 2, 33 * MIB)
    cluster.wait_for_state(0, "out")
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")
    cluster.destroy_servers(*range(parity_count, 2 * parity_count))
    # The urgent rebuild can end before the reads do.
    with ThreadPoolExecutor() as executor:
        critical_health = executor.submit(wait_until, lambda: cluster.get_status()["health"] == "critical")
        check_files(cluster.mount() / "during", 2, 33 * MIB)
        critical_health.result()


def test_parity_can_be_raised_on_a_running_cluster_that_is_large_enough(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=8)
    write_files(cluster.mount() / "old", 2, 9 * MIB)
    refusal = cluster.run_client_command("config set", "layout.parity_pieces", 4, check=False)
    assert "4 parity pieces need at least 9" in refusal.stderr
    cluster.run_client_command("config set", "layout.parity_pieces", 3)
    cluster.wait_until_healthy()
    write_files(cluster.mount() / "new", 2, 9 * MIB)
    check_files(cluster.mount() / "old", 2, 9 * MIB)
    cluster.destroy_servers(0, 1, 2)
    check_files(cluster.mount() / "new", 2, 9 * MIB)


@pytest.mark.slow
def test_files_lost_with_three_servers_are_counted_until_they_are_deleted(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", "--set", "metadata.shards=1", servers=14)
    write_files(cluster.mount() / "files", 1500, 32 * KIB)
    replica_servers = cluster.get_status()["metadata"]["replica_servers"]
    victims = [*replica_servers[:2], min(set(range(14)) - set(replica_servers))]
    cluster.destroy_servers(*victims)
    directory = cluster.mount() / "files"
    for victim in victims:
        cluster.wait_for_state(victim, "out")
    with ThreadPoolExecutor(32) as executor:
        reads = {path: executor.submit(path.read_bytes) for path in directory.iterdir()}
    lost_paths = [path for path, read in reads.items() if read.exception()]
    assert lost_paths
    wait_until(lambda: cluster.get_status()["stripes"]["unavailable"] == len(lost_paths))
    for path in lost_paths:
        path.unlink()
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")


def test_growth_benchmark_moves_about_the_minimum(base_port):
    shape = ["--servers", 12, "--added-servers", 4, "--bytes-per-server", "96MiB", "--base-port", base_port]
    report = json.loads(run_dcfs("bench", "growth", *shape, "--healthy-duration", "1s", "--json").stdout)
    assert 0.8 <= report["copied_bytes"] / report["minimum_bytes"] <= 1.2


@pytest.mark.slow
def test_simulate_projects_a_small_cluster_and_refuses_an_overloaded_one():
    shape = [
        "--servers",
        24,
        "--drives",
        2,
        "--data-size",
        "100TiB",
        "--checkpoint-size",
        "100GiB",
        "--codec",
        "reed-solomon",
    ]
    report = json.loads(run_dcfs("simulate", *shape, "--read-rate", "10GiB", "--json").stdout)
    assert report["is_projection"]
    for code in report["codes"].values():
        assert 0.97 <= code["losses"]["1 server"]["limit_ratio"] < 1.3
    risks = [report["codes"][name]["yearly_loss_probability"]["correlated"] for name in ("8+2", "8+3")]
    assert risks[0] > 10 * risks[1]
    assert "no bandwidth for a rebuild" in run_dcfs("simulate", *shape, check=False).stderr


def test_the_projection_says_which_losses_racks_survive():
    shape = ["--servers", 32, "--drives", 1, "--data-size", "10TiB", "--checkpoint-size", "100GiB"]
    arguments = ["simulate", *shape, "--read-rate", "2GiB", "--code", "8+3", "--racks", 8]
    code = json.loads(run_dcfs(*arguments, "--max-pieces-per-rack", 2, "--json").stdout)["codes"]["8+3"]
    assert [code["survives"][key] for key in ("servers", "racks", "servers_with_racks")] == [3, 1, 1]
    assert code["losses"]["1 rack"]["no_spare_seconds"] == 0
    assert "8 racks narrow the code 8+3 to 2+3" in run_dcfs(*arguments, check=False).stderr


def test_shards_are_added_and_their_leaders_spread_as_the_cluster_grows(cluster):
    assert len(cluster.get_status()["metadata"]["leader_servers"]) <= 3
    cluster.run_cluster_command("add", "--servers", 12)
    # The manager and one shard for every six servers.
    wait_until(lambda: len(cluster.get_status()["metadata"]["leader_servers"]) == 5)
