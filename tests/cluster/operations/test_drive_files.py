"""A server allocates its drive files, and refuses file systems that can hang."""

import contextlib
import errno
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, KIB, MIB, import_package, make_data, run_command, wait_until
from test_block_devices import get_log

DRIVE_SIZE = 64 * MIB


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    return cluster


def make_server_command(cluster, drives):
    config = cluster.directory / "config/server-0.toml"
    return [DCFS, "server", "--config", config, "--data-threads", "4", "--drives", ",".join(map(str, drives))]


@contextlib.contextmanager
def run_deployed_server(cluster, drives):
    """Runs server 0 as an operator would, without the flags of `dcfs cluster`."""
    with subprocess.Popen(make_server_command(cluster, drives)) as server:
        try:
            yield
        finally:
            server.kill()


def start_refused_server(cluster, drives):
    """Returns the error output."""
    command = make_server_command(cluster, drives)
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 1
    return result.stderr


def get_allocated_bytes(path):
    return path.stat().st_blocks * 512


def wait_for_drive_states(cluster, expected_states):
    wait_until(lambda: [drive["state"] for drive in cluster.get_status()["servers"][0]["drives"]] == expected_states)


def test_new_and_existing_drive_files_are_allocated(cluster):
    data = make_data(4 * MIB, 1)
    (cluster.mount() / "file").write_bytes(data)
    existing_drive = Path(cluster.get_servers()[0]["drives"][0])
    new_drive = existing_drive.with_name("new-drive")
    assert get_allocated_bytes(existing_drive) < DRIVE_SIZE / 2
    cluster.kill_servers(0)
    with run_deployed_server(cluster, [existing_drive, new_drive]):
        wait_for_drive_states(cluster, ["up", "up"])
        assert get_allocated_bytes(existing_drive) >= DRIVE_SIZE
        assert get_allocated_bytes(new_drive) >= DRIVE_SIZE
        cluster.wait_until_healthy()
        cluster.run_client_command("fsck")
        assert (cluster.mount() / "file").read_bytes() == data


def test_the_status_says_that_a_drive_file_is_a_copy_of_another(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drives=2, drive_size="64MiB")
    original, replaced = map(Path, cluster.get_servers()[0]["drives"])
    run_command("cp", original, replaced.with_name("copy"))
    replaced.with_name("copy").replace(replaced)
    wait_until(lambda: any("it is a copy of" in fault for fault in cluster.get_status()["faults"]), timeout=30)
    wait_for_drive_states(cluster, ["up", "out"])
    replaced.unlink()
    wait_for_drive_states(cluster, ["up", "up"])


def wait_for_reformat(cluster, drive):
    wait_until(lambda: "was reformatted" in get_log(cluster, 0))
    wait_for_drive_states(cluster, ["up"])
    assert drive.stat().st_size == DRIVE_SIZE


def test_a_drive_file_that_is_truncated_during_writes_returns(cluster):
    drive = Path(cluster.get_servers()[0]["drives"][0])
    is_stopped = threading.Event()

    def write_files(client):
        while not is_stopped.is_set():
            client.write_file("/file", make_data(256 * KIB, seed=1))

    with import_package().Client(cluster.config) as client, ThreadPoolExecutor() as pool:
        writer = pool.submit(write_files, client)
        try:
            time.sleep(2)
            os.truncate(drive, 0)
            start_time = time.monotonic()
            wait_for_reformat(cluster, drive)
            assert time.monotonic() - start_time < 15
        finally:
            is_stopped.set()
        writer.result()


def test_a_truncated_drive_file_with_a_damaged_journal_block_returns(cluster):
    drive = Path(cluster.get_servers()[0]["drives"][0])
    with open(drive, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), make_data(4 * KIB, seed=1), 100 * 4 * KIB)
        file.truncate(DRIVE_SIZE // 2)
    wait_for_reformat(cluster, drive)


@pytest.mark.parametrize("header", [b"", b"header"])
@pytest.mark.parametrize("data_offset", [4 * KIB, 8 * MIB])
def test_a_shorter_file_with_other_data_in_place_of_a_drive_is_kept(cluster, header, data_offset):
    drive = Path(cluster.get_servers()[0]["drives"][0])
    data = header.ljust(data_offset, b"\0") + make_data(DRIVE_SIZE // 4, seed=1)
    drive.with_name("other").write_bytes(data)
    drive.with_name("other").replace(drive)
    wait_until(lambda: "reformatted" in get_log(cluster, 0))
    assert drive.read_bytes() == data


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_small_file_system_refuses_a_new_drive_file_and_opens_an_existing_one(cluster, tmp_path):
    disk = tmp_path / "disk"
    with contextlib.ExitStack() as stack:
        run_command("mount", "--mkdir", "-t", "tmpfs", "-o", "size=32M", "tmpfs", disk)
        stack.callback(run_command, "umount", "--lazy", disk)
        cluster.kill_servers(0)
        run_command("cp", "--sparse=always", cluster.get_servers()[0]["drives"][0], disk / "existing")
        error = start_refused_server(cluster, [disk / "existing", disk / "new"])
        assert f"cannot allocate 64.0 MiB for the drive {disk}/new" in error
        assert get_allocated_bytes(disk / "new") == 0
        stack.enter_context(run_deployed_server(cluster, [disk / "existing"]))
        wait_until(lambda: any("could not be allocated" in fault for fault in cluster.get_status()["faults"]))
        wait_for_drive_states(cluster, ["up"])


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="creates a loop device")
def test_drives_that_open_concurrently_leave_a_tenth_of_their_file_system_free(cluster, tmp_path):
    disk, image = tmp_path / "disk", tmp_path / "image"
    drives = [disk / f"drive-{index}" for index in range(4)]
    run_command("truncate", "--size=120G", image)
    run_command("mkfs.ext4", "-q", "-m0", "-N", "2000", "-J", "size=8", image)
    with contextlib.ExitStack() as stack:
        run_command("mount", "--mkdir", "-o", "loop", image, disk)
        stack.callback(run_command, "umount", "--lazy", disk)
        run_command("truncate", "--size=32G", *drives)
        cluster.kill_servers(0)
        stack.enter_context(run_deployed_server(cluster, drives))
        wait_until(lambda: any("could not be allocated" in fault for fault in cluster.get_status()["faults"]))
        usage = os.statvfs(disk)
        assert usage.f_bavail >= usage.f_blocks / 10


@pytest.fixture
def small_file_system(tmp_path):
    disk = tmp_path / "disk"
    run_command("mount", "--mkdir", "-t", "tmpfs", "-o", "size=400M", "tmpfs", disk)
    yield disk
    run_command("umount", "--lazy", disk)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_full_file_system_loses_no_write_that_a_default_local_cluster_accepts(small_file_system, prepare_cluster):
    cluster = prepare_cluster(small_file_system)
    cluster.has_sparse_drives = False
    cluster.create(servers=5, drive_size="64MiB")
    # The Raft stores share the file system. The rest is less than the three copies of the file.
    with open(small_file_system / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_file_system).free - 48 * MIB)
    data = make_data(32 * MIB, 1)
    with open(cluster.mount() / "file", "wb", buffering=0) as file:
        assert file.write(data) == len(data)
        os.fsync(file.fileno())
    assert (cluster.mount() / "file").read_bytes() == data
    refusal = cluster.run_cluster_command("add", "--servers", 1, check=False)
    assert "1 drive files of 64.0 MiB exceed" in refusal.stderr
    assert len(cluster.get_servers()) == 5


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_local_cluster_exceeds_its_file_system_only_with_sparse_drives(small_file_system, prepare_cluster):
    cluster = prepare_cluster(small_file_system)
    cluster.has_sparse_drives = False
    assert "5 drive files of 1.00 GiB exceed" in cluster.create(servers=5, drive_size="1GiB", check=False).stderr
    assert list(cluster.directory.iterdir()) == []
    cluster.create("--sparse-drives", servers=5, drive_size="1GiB")
    cluster.run_cluster_command("add", "--servers", 1)
    assert get_allocated_bytes(Path(cluster.get_servers()[5]["drives"][0])) < DRIVE_SIZE


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_sparse_drives_refuse_the_writes_that_their_file_system_cannot_store(small_file_system, prepare_cluster):
    cluster = prepare_cluster(small_file_system)
    cluster.create("--sparse-drives", servers=5, drive_size="1GiB")
    path = cluster.mount() / "file"
    data = make_data(MIB, 1)
    for _ in range(2):
        with open(path, "wb", buffering=0) as file:
            with pytest.raises(OSError, match="No space left"):
                while True:
                    file.write(data)
            os.fsync(file.fileno())
        contents = path.read_bytes()
        assert len(contents) > 64 * MIB
        assert contents == data * (len(contents) // MIB)
        path.unlink()


def write_files_until_full(directory, prefix, data):
    """Returns the paths of the complete files. Only `write` may fail."""
    paths = []
    while True:
        with open(directory / f"{prefix}-{len(paths)}", "wb", buffering=0) as file:
            try:
                is_complete = file.write(data) == len(data)
            except OSError as error:
                assert error.errno == errno.ENOSPC
                is_complete = False
            os.fsync(file.fileno())
        if not is_complete:
            return paths
        paths.append(Path(file.name))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_a_full_cluster_on_sparse_drives_rebuilds_a_server(small_file_system, prepare_cluster):
    cluster = prepare_cluster(small_file_system)
    cluster.create("--sparse-drives", "--set", "rebuild.grace_period=1s", servers=7, drive_size="1GiB")
    data = make_data(4 * MIB, 1)
    paths = write_files_until_full(cluster.mount(), "file", data)
    assert cluster.get_status()["capacity"]["rebuildable_losses"] == 2
    cluster.kill_servers(6)
    cluster.wait_for_state(6, "out")
    cluster.wait_until_healthy()
    assert all(path.read_bytes() == data for path in paths)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
@pytest.mark.parametrize(("grace_period", "state"), [("1h", "down"), ("1s", "out")])
def test_writes_to_sparse_drives_leave_the_reserve_while_servers_are_absent(
    small_file_system, prepare_cluster, grace_period, state
):
    cluster = prepare_cluster(small_file_system)
    settings = ["--set", f"rebuild.grace_period={grace_period}", "--set", "metadata.shards=1"]
    cluster.create("--sparse-drives", *settings, servers=7, drive_size="1GiB")
    mount = cluster.mount()
    absent_ids = cluster.list_leaders_first()[-2:]
    cluster.kill_servers(*absent_ids)
    for server_id in absent_ids:
        cluster.wait_for_state(server_id, state)
    write_files_until_full(mount, "file", make_data(4 * MIB, 1))
    cluster.run_client_command("config set", "rebalance.mode", "off")
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_status()["capacity"]["rebuildable_losses"] == 2, timeout=30)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_large_files_fit_into_the_space_of_small_ones_on_sparse_drives(small_file_system, prepare_cluster):
    cluster = prepare_cluster(small_file_system)
    cluster.create("--sparse-drives", servers=5, drive_size="1GiB")
    mount = cluster.mount()
    small_paths = write_files_until_full(mount, "small", make_data(MIB // 4, 1))
    for path in small_paths[::2]:
        path.unlink()
    large_paths = write_files_until_full(mount, "large", make_data(4 * MIB, 2))
    assert len(large_paths) * 4 * MIB > 0.7 * len(small_paths[::2]) * MIB // 4
    assert not any("counts as full" in get_log(cluster, server_id) for server_id in range(5))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a tmpfs")
def test_sparse_drives_on_unequal_file_systems_refuse_a_write_and_not_its_sync(small_file_system, prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--sparse-drives", servers=5, drive_size="1GiB")
    cluster.kill_servers(0, 1, 2)
    for server_id in range(3):
        drive, target = Path(cluster.get_servers()[server_id]["drives"][0]), small_file_system / str(server_id)
        run_command("mv", drive, target)
        drive.symlink_to(target)
        cluster.run_cluster_command("start", "--server", server_id)
    cluster.wait_until_healthy()
    mount = cluster.mount()
    available_bytes = shutil.disk_usage(mount).free
    data = make_data(4 * MIB, 1)
    assert len(write_files_until_full(mount, "file", data)) * len(data) > 0.8 * available_bytes


def test_a_server_refuses_a_drive_file_on_fuse(cluster):
    drive = cluster.mount() / "drive"
    cluster.kill_servers(0)
    assert f"the drive {drive} is on a file system of type FUSE" in start_refused_server(cluster, [drive])
    assert not drive.exists()
