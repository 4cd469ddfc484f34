"""The promises of docs/user/guarantees.md under specific faults. test_latency.py checks the latency bounds."""

import errno
import itertools
import json
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, MIB, kill_processes, make_data, run_command, run_dcfs, wait_until

FILE_SIZES = [*range(4 * KIB, 4 * KIB + 24), 100 * KIB, 8 * MIB, 9 * MIB, 24 * MIB + 1]


def write_files(directory, seed=0):
    directory.mkdir(exist_ok=True)
    for size in FILE_SIZES:
        (directory / str(size)).write_bytes(make_data(size, size + seed))


def check_files(directory, seed=0):
    assert sorted(int(path.name) for path in directory.iterdir()) == FILE_SIZES
    for size in FILE_SIZES:
        assert (directory / str(size)).read_bytes() == make_data(size, size + seed)


def run_fsck(cluster):
    return json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)


def wait_until_clean(cluster):
    wait_until(lambda: run_fsck(cluster)["clean"])
    cluster.wait_until_healthy()


def list_piece_servers(cluster, path):
    """Returns the servers of each stripe of `path`."""
    return [[piece["server"] for piece in stripe["pieces"]] for stripe in cluster.locate(path)]


def check_full_redundancy(cluster, server_id, seed=0):
    """Reads /files from a new mount while two servers other than `server_id` are destroyed."""
    servers = list_piece_servers(cluster, f"/files/{8 * MIB}")[0]
    cluster.destroy_servers(*[server for server in servers if server != server_id][:2])
    check_files(cluster.mount() / "files", seed)


def sum_rebuild_writes(status):
    return sum(server["rebuild_write_bytes"] for server in status["servers"])


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_everything_works_while_two_leaders_are_away(cluster, signal_number):
    cluster.run_client_command("config set", "rebuild.grace_period", "1h")
    mount = cluster.mount()
    write_files(mount / "files")
    victims = cluster.list_leaders_first()[:2]
    for victim in victims:
        cluster.signal_server(victim, signal_number)

    write_files(mount / "new")
    (mount / "new").rename(mount / "files/moved")
    new_mount = cluster.mount()
    (new_mount / "files/moved").rename(new_mount / "renamed")
    check_files(new_mount / "files")
    check_files(new_mount / "renamed")
    for servers in list_piece_servers(cluster, f"/renamed/{8 * MIB}"):
        assert len(set(servers) - set(victims)) == len(servers)
    for victim in victims:
        cluster.wait_for_state(victim, "down")
    status = cluster.get_status()
    assert status["health"] in ("degraded", "critical")
    assert not set(victims) & set(status["metadata"]["leader_servers"])


def test_a_leader_that_is_starved_of_cpu_time_hands_over(cluster):
    cluster.run_client_command("config set", "rebuild.grace_period", "1h")
    mount = cluster.mount()
    victims = cluster.get_status()["metadata"]["leader_servers"][:2]
    pids = [pid for victim in victims for pid in cluster.get_servers()[victim]["pids"]]
    is_finished = threading.Event()

    def throttle_victims():
        """Stops them for less than the shortest election timeout at a time, so that no follower campaigns."""
        while not is_finished.is_set():
            for signal_number, duration in ((signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.02)):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(duration)

    with ThreadPoolExecutor() as executor:
        executor.submit(throttle_victims)
        try:
            wait_until(lambda: not set(victims) & set(cluster.get_status()["metadata"]["leader_servers"]), timeout=20)
            write_files(mount / "files")
            check_files(mount / "files")
        finally:
            is_finished.set()


def test_status_reflects_a_server_from_the_moment_it_is_down(cluster):
    cluster.run_client_command("config set", "rebuild.grace_period", "1h")
    write_files(cluster.mount() / "files")
    victim = cluster.list_leaders_first()[-1]
    wait_until(lambda: cluster.get_status()["stripes"]["total"] >= len(FILE_SIZES))
    cluster.signal_server(victim, signal.SIGSTOP)
    statuses = []
    wait_until(lambda: statuses.append(cluster.get_status()) or statuses[-1]["servers"][victim]["state"] == "down")
    assert statuses[-1]["health"] == "degraded"
    assert statuses[-1]["stripes"]["one_piece_lost"] > 0
    assert not statuses[-1]["metadata"]["fully_replicated"]
    assert not run_fsck(cluster)["clean"]

    cluster.run_client_command("config set", "rebuild.grace_period", "1s")
    cluster.wait_for_state(victim, "out")
    cluster.run_client_command("config set", "rebuild.grace_period", "1h")
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert status["servers"][victim]["state"] == "out"
    assert status["rebuild"]["bytes_rebuilt"] > 0
    assert status["stripes"]["one_piece_lost"] == status["rebuild"]["bytes_remaining"] == 0


def test_three_losses_fail_only_the_affected_files_until_one_returns(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", "--set", "metadata.shards=1", servers=20)
    mount = cluster.mount()
    for index in range(8):
        (mount / f"large-{index}").write_bytes(make_data(8 * MIB, index))
        (mount / f"small-{index}").write_bytes(make_data(4 * KIB, index))
    stripes = {path.name: cluster.locate(f"/{path.name}") for path in mount.iterdir()}
    # At most two of the victims hold a Raft replica, so that every group keeps its quorum.
    replicas = set(cluster.get_status()["metadata"]["replica_servers"])
    victims = sorted(list_piece_servers(cluster, "/large-0")[0], key=lambda server: server in replicas)[:3]
    assert not set(victims) <= replicas
    affected = {
        name
        for name, layout in stripes.items()
        if any(set(victims) <= {piece["server"] for piece in stripe["pieces"]} for stripe in layout)
    }
    cluster.kill_servers(*victims)
    cluster.destroy_servers(*victims[:2])

    def read_file(path):
        try:
            return path.read_bytes() == make_data(path.stat().st_size, int(path.name[-1]))
        except OSError as error:
            return errno.errorcode[error.errno]

    mount = cluster.mount()
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(stripes)) as pool:
        results = dict(zip(stripes, pool.map(read_file, [mount / name for name in stripes]), strict=True))
    assert time.monotonic() - start_time < 30
    assert results == {name: "EIO" if name in affected else True for name in stripes}
    write_files(mount / "new")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable")
    report = run_fsck(cluster)
    assert {file["path"][1:] for file in report["affected_files"] if file["unavailable_stripes"]} == affected

    cluster.wait_for_state(victims[2], "out")
    cluster.run_cluster_command("start", "--server", victims[2])
    wait_until_clean(cluster)
    assert all(read_file(mount / name) is True for name in stripes)


def test_a_pause_of_40_seconds_rebuilds_nothing(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create()
    mount = cluster.mount()
    write_files(mount / "files")
    victim = cluster.list_leaders_first()[0]
    cluster.signal_server(victim, signal.SIGSTOP)
    resume_time = time.monotonic() + 40
    write_files(mount / "files", seed=1)
    write_files(mount / "new")
    time.sleep(max(resume_time - time.monotonic(), 0))
    cluster.signal_server(victim, signal.SIGCONT)

    cluster.wait_for_state(victim, "up")
    wait_until_clean(cluster)
    status = cluster.get_status()
    assert status["rebuild"]["bytes_rebuilt"] == sum_rebuild_writes(status) == 0
    check_full_redundancy(cluster, victim, seed=1)


@pytest.mark.parametrize("victim_count", [1, 2])
@pytest.mark.slow
def test_twenty_flaps_move_the_data_at_most_once(prepare_cluster, victim_count):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=1s", "--set", "membership.down_timeout=1s", servers=14)
    mount = cluster.mount()
    write_files(mount / "files")
    (mount / "large").write_bytes(make_data(128 * MIB, 0))
    victims = list_piece_servers(cluster, "/large")[0][:victim_count]
    paths = ["/large", *(f"/files/{size}" for size in FILE_SIZES)]
    pieces = [piece for path in paths for stripe in cluster.locate(path) for piece in stripe["pieces"]]
    held_bytes = sum(-(-piece["size"] // (4 * KIB)) * 4 * KIB for piece in pieces if piece["server"] in victims)

    for pause_seconds in [0.3, 1.5, 0.7, 2.5] * 5:
        for signal_number, seconds in [(signal.SIGSTOP, pause_seconds), (signal.SIGCONT, 0.4)]:
            for victim in victims:
                cluster.signal_server(victim, signal_number)
            time.sleep(seconds)
    wait_until_clean(cluster)
    assert 0 < cluster.get_status()["rebuild"]["bytes_rebuilt"] <= held_bytes
    check_files(cluster.mount() / "files")


def test_two_whole_racks_can_be_lost(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--racks", 8, "--set", "rebuild.grace_period=3s", servers=16)
    write_files(cluster.mount() / "files")
    racks = [server["rack"] for server in cluster.get_servers()]
    for size in FILE_SIZES:
        for servers in list_piece_servers(cluster, f"/files/{size}"):
            assert len({racks[server] for server in servers}) == len(servers)
    lost_racks = list(dict.fromkeys(racks[server] for server in cluster.list_leaders_first()))[:2]
    cluster.destroy_servers(*[server for server, rack in enumerate(racks) if rack in lost_racks])

    mount = cluster.mount()
    check_files(mount / "files")
    write_files(mount / "new")
    wait_until_clean(cluster)


def test_a_placement_rack_and_a_server_can_be_lost(prepare_cluster):
    cluster = prepare_cluster()
    layout = ["--set", "layout.parity_pieces=3", "--set", "layout.max_pieces_per_rack=2"]
    grace_periods = ["--set", "rebuild.grace_period=3s", "--set", "rebuild.rack_grace_period=3s"]
    cluster.create("--racks", 8, *layout, *grace_periods, servers=24)
    status = cluster.get_status()
    assert [status["survives"][key] for key in ("servers", "racks", "servers_with_racks")] == [3, 1, 1]
    assert status["capacity"]["usable_bytes"] >= 0.58 * status["capacity"]["raw_bytes"]
    write_files(cluster.mount() / "files")
    racks = [server["rack"] for server in cluster.get_servers()]
    lost_servers = [server for server, rack in enumerate(racks) if rack == racks[cluster.list_leaders_first()[0]]]
    cluster.destroy_servers(*lost_servers, lost_servers[0] + 1)

    mount = cluster.mount()
    check_files(mount / "files")
    write_files(mount / "new")
    wait_until_clean(cluster)
    assert cluster.get_status()["survives"] == status["survives"]


@pytest.mark.parametrize("server_count", [5, 6, 7, 9, 11])
def test_a_small_cluster_works_without_two_servers(prepare_cluster, server_count):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", servers=server_count)
    write_files(cluster.mount() / "files")
    victims = cluster.list_leaders_first()[:2]
    cluster.destroy_servers(*victims)

    mount = cluster.mount()
    check_files(mount / "files")
    write_files(mount / "new")
    for stripe in cluster.locate(f"/new/{8 * MIB}"):
        assert [piece["role"] for piece in stripe["pieces"]].count("parity") == 2
    for victim in victims:
        cluster.run_cluster_command("start", "--server", victim)
    wait_until_clean(cluster)
    cluster.destroy_servers(*[server for server in range(server_count) if server not in victims][:2])
    mount = cluster.mount()
    check_files(mount / "files")
    check_files(mount / "new")


def test_servers_can_be_lost_one_after_another(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=1s", servers=16)
    write_files(cluster.mount() / "files")
    for _ in range(6):
        victim = cluster.list_leaders_first()[0]
        cluster.destroy_servers(victim)
        cluster.wait_for_state(victim, "out")
        cluster.wait_until_healthy()
    cluster.run_client_command("fsck")
    check_files(cluster.mount() / "files")


def flip_bits(path):
    """Flips one bit in every 64 KiB that holds data, after the drive's own structures."""
    with open(path, "r+b") as drive:
        size = os.fstat(drive.fileno()).st_size
        for offset in range(size // 32, size - MIB, 64 * KIB):
            if any(block := os.pread(drive.fileno(), 64, offset)):
                os.pwrite(drive.fileno(), bytes([block[0] ^ 1]), offset)


def overwrite_drive(path):
    with open(path, "r+b") as drive:
        drive.write(random.Random(0).randbytes(64 * MIB))


def truncate_drive(path):
    os.truncate(path, MIB)


@pytest.mark.parametrize("damage_drive", [os.unlink, truncate_drive, flip_bits, overwrite_drive])
def test_a_damaged_drive_returns_no_wrong_data_and_is_repaired(prepare_cluster, damage_drive):
    cluster = prepare_cluster()
    cluster.create(drives=2, drive_size="128MiB")
    write_files(cluster.mount() / "files")
    piece = cluster.locate(f"/files/{8 * MIB}")[0]["pieces"][0]
    damage_drive(cluster.get_servers()[piece["server"]]["drives"][piece["drive"]])

    check_files(cluster.mount() / "files")
    wait_until_clean(cluster)
    server = cluster.get_status()["servers"][piece["server"]]
    assert server["state"] == server["drives"][1 - piece["drive"]]["state"] == "up"
    check_full_redundancy(cluster, piece["server"])


def test_fsck_finds_and_repairs_damage_that_nobody_read(cluster):
    write_files(cluster.mount() / "files")
    victim = list_piece_servers(cluster, f"/files/{8 * MIB}")[0][-1]
    flip_bits(cluster.get_servers()[victim]["drives"][0])
    report = run_fsck(cluster)
    assert report["pieces"]["corrupt"] > 0
    assert report["affected_files"] and all(file["path"].startswith("/files/") for file in report["affected_files"])
    wait_until_clean(cluster)
    check_full_redundancy(cluster, victim)


@pytest.mark.parametrize("is_empty", [False, True], ids=["old", "empty"])
def test_two_leaders_that_return_with_outdated_directories_catch_up(cluster, is_empty):
    cluster.run_client_command("config set", "rebuild.grace_period", "1h")
    mount = cluster.mount()
    write_files(mount / "files")
    write_files(mount / "deleted")
    directories = {victim: cluster.get_servers()[victim]["directory"] for victim in cluster.list_leaders_first()[:2]}
    for victim, directory in directories.items():
        cluster.kill_servers(victim)
        run_command("cp", "-a", "--sparse=always", directory, f"{directory}.old")
        cluster.run_cluster_command("start", "--server", victim)
    wait_until_clean(cluster)
    write_files(mount / "files", seed=1)
    shutil.rmtree(mount / "deleted")

    cluster.destroy_servers(*directories)
    for victim, directory in directories.items():
        if not is_empty:
            os.rename(f"{directory}.old", directory)
        cluster.run_cluster_command("start", "--server", victim)
    mount = cluster.mount()
    assert os.listdir(mount) == ["files"]
    check_files(mount / "files", seed=1)
    wait_until_clean(cluster)
    cluster.destroy_servers(*[server for server in cluster.list_leaders_first() if server not in directories][:2])
    check_files(cluster.mount() / "files", seed=1)


@pytest.mark.parametrize("is_killed", [False, True], ids=["paused", "killed"])
def test_a_silent_client_loses_only_its_unsynced_writes(cluster, is_killed):
    silent_mount, mount = cluster.mount(), cluster.mount()
    daemon = cluster.mount_processes[silent_mount]
    descriptor = os.open(silent_mount / "file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"synced..")
    os.fsync(descriptor)
    os.write(descriptor, b"buffered")
    if is_killed:
        kill_processes([daemon.pid])
    else:
        daemon.send_signal(signal.SIGSTOP)

    with open(mount / "file", "r+b", buffering=0) as file:
        contents = file.read()
        assert contents in (b"synced..", b"synced..buffered")
        os.pwrite(file.fileno(), b"replaced", 8)
    daemon.send_signal(signal.SIGCONT)
    for finish in (os.fsync, os.close):
        try:
            finish(descriptor)
            assert contents == b"synced..buffered", f"{finish.__name__} succeeded although a write was lost"
        except OSError:
            pass
    for reader in [mount] if is_killed else [mount, silent_mount]:
        assert (reader / "file").read_bytes() == b"synced..replaced"


def test_a_paused_client_serves_nothing_stale(cluster):
    paused_mount, mount = cluster.mount(), cluster.mount()
    (mount / "file").write_bytes(b"old")
    (mount / "removed").touch()
    with open(paused_mount / "file", "rb", buffering=0) as file:
        assert file.read() == b"old" and (paused_mount / "removed").exists()
        cluster.mount_processes[paused_mount].send_signal(signal.SIGSTOP)
        (mount / "file").write_bytes(b"newer")
        (mount / "removed").unlink()
        cluster.mount_processes[paused_mount].send_signal(signal.SIGCONT)
        assert os.pread(file.fileno(), 10, 0) == b"newer"
        assert not (paused_mount / "removed").exists()


def test_a_direct_reader_sees_each_append_of_another_mount(cluster):
    reading_mount, mount = cluster.mount(), cluster.mount()
    with open(mount / "file", "wb", buffering=0) as writer, ThreadPoolExecutor(1) as pool:
        descriptor = os.open(reading_mount / "file", os.O_RDONLY | os.O_DIRECT)

        def write_first_byte():
            # Each write makes the kernel discard the attribute replies that are in flight.
            with open(reading_mount / "file", "r+b", buffering=0) as file:
                while os.fstat(descriptor).st_size < 200 * 4 * KIB:
                    for _ in range(100):
                        os.pwrite(file.fileno(), b"x", 0)

        writer.write(bytes(4 * KIB))
        writes = pool.submit(write_first_byte)
        sizes = [len(os.pread(descriptor, 4 * KIB, index * writer.write(bytes(4 * KIB)))) for index in range(1, 200)]
        writes.result()
        os.close(descriptor)
    assert set(sizes) == {4 * KIB}


def test_a_file_that_is_replaced_all_the_time_can_always_be_opened(cluster):
    mounts = [cluster.mount() for _ in range(4)]
    (mounts[0] / "file").write_bytes(b"contents")

    def replace_and_read(mount):
        for _ in range(150):
            (mount / mount.name).write_bytes(b"contents")
            (mount / mount.name).rename(mount / "file")
            assert (mount / "file").read_bytes() == b"contents"

    with ThreadPoolExecutor(len(mounts)) as pool:
        list(pool.map(replace_and_read, mounts))


def test_the_fault_benchmark_finds_no_violation(base_port):
    arguments = ["--duration", "20s", "--drives", 1, "--base-port", base_port, "--json"]
    report = json.loads(run_dcfs("bench", "faults", *arguments).stdout)
    assert report["violations"] == {} and report["faults"]
    assert all(entry["count"] > 0 for entry in report["operations"].values())


def test_pauses_of_mount_daemons_tear_no_block(cluster):
    mounts = [cluster.mount(), cluster.mount()]
    size, offset, deadline = 3 * MIB, 100, time.monotonic() + 10
    (mounts[0] / "file").write_bytes(bytes(offset + size))

    def write_repeatedly():
        with open(mounts[0] / "file", "r+b", buffering=0) as file:
            for data in itertools.cycle([b"a" * size, b"b" * size, b"c" * size]):
                if os.pwrite(file.fileno(), data, offset) and time.monotonic() > deadline:
                    return

    def read_repeatedly():
        with open(mounts[1] / "file", "rb", buffering=0) as file:
            while time.monotonic() < deadline:
                data = os.pread(file.fileno(), size, offset)
                for start in range(4 * KIB - offset, size - 4 * KIB, 4 * KIB):
                    assert data[start] == data[start + 4 * KIB - 1], f"the block at {start + offset} is torn"

    with ThreadPoolExecutor(2) as pool:
        results = [pool.submit(write_repeatedly), pool.submit(read_repeatedly)]
        for mount in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(mounts)):
            for signal_number, seconds in [(signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.05)]:
                cluster.mount_processes[mount].send_signal(signal_number)
                time.sleep(seconds)
        for result in results:
            result.result()


def test_a_server_starts_whichever_block_of_its_raft_tables_is_damaged(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=14, drives=2, drive_size="512MiB")
    write_files(cluster.mount() / "files")
    servers = cluster.get_servers()
    victim = next(server for server in servers if list(Path(server["directory"]).glob("raft/0-*")))
    # A restart turns the write-ahead log into a table.
    cluster.run_cluster_command("start", "--server", victim["id"])
    cluster.kill_servers(victim["id"])
    raft_directory, copy = Path(victim["directory"], "raft"), cluster.directory / "raft.copy"
    shutil.copytree(raft_directory, copy)
    table = max(copy.glob("0-*/*.sst"), key=lambda path: path.stat().st_size)
    for offset in range(0, table.stat().st_size, table.stat().st_size // 40):
        shutil.rmtree(raft_directory)
        shutil.copytree(copy, raft_directory)
        with open(raft_directory / table.relative_to(copy), "r+b") as file:
            os.pwrite(file.fileno(), b"damage", offset)
        cluster.run_cluster_command("start", "--server", victim["id"])
        cluster.kill_servers(victim["id"])
    cluster.run_cluster_command("start", "--server", victim["id"])
    wait_until_clean(cluster)


def lose_three_servers_without_replicas(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=14)
    mount = cluster.mount()
    for index in range(100):
        (mount / f"file-{index}").write_bytes(make_data(4 * KIB, index))
    server_ids = sorted(set(range(14)) - set(cluster.list_leaders_first()))[:3]
    cluster.kill_servers(*server_ids)
    for server_id in server_ids:
        cluster.wait_for_state(server_id, "down")
    return cluster, server_ids


def test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down(prepare_cluster):
    cluster, server_ids = lose_three_servers_without_replicas(prepare_cluster)
    deadline = time.monotonic() + 20
    wait_until(lambda: cluster.get_status()["stripes"]["two_pieces_lost"] == 0, timeout=20)

    def count_spare_pieces(index):
        [stripe] = cluster.locate(f"/file-{index}")
        return sum((piece["role"] == "parity") - (piece["server"] in server_ids) for piece in stripe["pieces"])

    def list_spare_counts():
        with ThreadPoolExecutor(8) as pool:
            spare_counts[:] = pool.map(count_spare_pieces, range(100))
        return spare_counts

    spare_counts = []
    wait_until(lambda: 0 not in list_spare_counts(), timeout=20)
    assert time.monotonic() < deadline
    # The map names a piece's drive, and only a further loss shows that the piece is there.
    next_server_id = min(set(range(14)) - set(cluster.list_leaders_first()) - set(server_ids))
    time.sleep(max(deadline - time.monotonic(), 0))
    cluster.kill_servers(next_server_id)
    mount = cluster.mount()
    for index, spare_count in enumerate(spare_counts):
        assert spare_count < 0 or (mount / f"file-{index}").read_bytes() == make_data(4 * KIB, index)


@pytest.mark.slow
def test_flapping_makes_slow_survivors_write_the_data_at_most_once(prepare_cluster):
    cluster = prepare_cluster()
    settings = ["--set", "rebuild.grace_period=1s", "--set", "membership.down_timeout=1s"]
    cluster.create(*settings, "--drive-bandwidth", "4MiB", servers=14)
    (cluster.mount() / "file").write_bytes(make_data(192 * MIB, 0))
    time.sleep(1)
    status = cluster.get_status()
    victim = cluster.list_leaders_first()[-1]
    for _ in range(10):
        for signal_number, seconds in [(signal.SIGSTOP, 2.5), (signal.SIGCONT, 0.5)]:
            cluster.signal_server(victim, signal_number)
            time.sleep(seconds)
    cluster.wait_until_healthy()
    written_bytes = sum(server["rebuild_write_bytes"] for server in cluster.get_status()["servers"])
    assert written_bytes <= status["servers"][victim]["used_raw_bytes"]


def test_a_majority_of_silent_servers_is_down_after_2_seconds(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=24, drive_size="64MiB")
    server_ids = sorted(set(range(24)) - set(cluster.list_leaders_first()))
    for server_id in server_ids:
        cluster.signal_server(server_id, signal.SIGSTOP)
    time.sleep(4)
    assert sum(server["state"] == "down" for server in cluster.get_status()["servers"]) == len(server_ids)


def test_maintenance_is_refused_beside_a_majority_of_silent_servers(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", "--set", "membership.down_timeout=1s", servers=24, drive_size="64MiB")
    (cluster.mount() / "file").write_bytes(make_data(16 * MIB, 1))
    cluster.wait_until_healthy()
    replica_servers = cluster.list_leaders_first()
    for server_id in set(range(24)) - set(replica_servers):
        cluster.signal_server(server_id, signal.SIGSTOP)
    time.sleep(1.5)
    result = cluster.run_client_command("maintenance enter", "--server", replica_servers[-1], check=False)
    assert result.returncode != 0
    assert "not at full redundancy" in result.stderr
