"""Servers on loop devices: they keep their data, and never format anybody else's."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, MIB, make_data, run_command, run_dcfs, wait_until

pytestmark = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="creates loop devices")

# Not a multiple of the block size, if the sectors are smaller.
DEVICE_SIZE = 320 * MIB + 512
DATA = make_data(20 * MIB + 1, 1)


@pytest.fixture
def create_device(tmp_path):
    devices = []

    def create(sector_size=512):
        image = tmp_path / f"image-{len(devices)}"
        image.touch()
        os.truncate(image, DEVICE_SIZE // sector_size * sector_size)
        result = run_command("losetup", "--find", "--show", "--sector-size", sector_size, image)
        devices.append(Path(result.stdout.strip()))
        return devices[-1]

    yield create
    for device in devices:
        run_command("losetup", "--detach", device)


@pytest.fixture
def cluster(create_device, prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", servers=6, drive_size="128MiB")
    return cluster


def restart_server(cluster, server_id, drives):
    cluster.kill_servers(server_id)
    config = cluster.directory / f"config/server-{server_id}.toml"
    drive_list = json.dumps([str(drive) for drive in drives])
    config.write_text(re.sub(r"(?m)^drives = \[[^]]*]", f"drives = {drive_list}", config.read_text()))
    cluster.run_cluster_command("start", "--server", server_id)


def get_drives(cluster, server_id):
    return cluster.get_status()["servers"][server_id]["drives"]


def get_log(cluster, server_id):
    return (cluster.directory / f"logs/server-{server_id}.log").read_text()


def link_device(link, device):
    link.unlink(missing_ok=True)
    link.symlink_to(device)
    return link


def write_at(device, offset, data):
    with open(device, "r+b") as file:
        file.seek(offset)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def test_data_survives_on_devices_of_both_sector_sizes_whose_names_change(cluster, create_device):
    devices = [[create_device(512), create_device(4096)] for _ in range(6)]
    for server_id, drives in enumerate(devices):
        restart_server(cluster, server_id, drives)
        wait_until(lambda id=server_id: [drive["state"] for drive in get_drives(cluster, id)] == ["up", "up"])
        cluster.wait_until_healthy()
    (cluster.mount() / "file").write_bytes(DATA)
    rebuilt_bytes = cluster.get_status()["rebuild"]["bytes_rebuilt"]
    for server_id, drives in enumerate(devices):
        restart_server(cluster, server_id, drives[::-1])
    assert (cluster.mount() / "file").read_bytes() == DATA
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")
    assert cluster.get_status()["rebuild"]["bytes_rebuilt"] <= rebuilt_bytes
    assert "reformatted" not in "".join(get_log(cluster, server_id) for server_id in range(6))


def test_new_device_with_data_is_refused_until_it_is_erased(cluster, create_device, tmp_path):
    file_system, partitioned, unknown, mounted = (create_device() for _ in range(4))
    for device in (file_system, mounted):
        run_command("mkfs.ext4", "-q", device)
    write_at(partitioned, 510, b"\x55\xaa")
    write_at(unknown, 160 * MIB, b"data")
    refused_drives = [file_system, partitioned, unknown, mounted, "/dev/dcfs-test-absent"]
    causes = ["erase-drive", "erase-drive", f"offset {160 * MIB}", "mounted or in use", "No such file"]

    def start_new_server(index):
        flags = ["--id", 10 + index, "--address", f"127.0.0.1:{cluster.base_port + 100 + 2 * index}"]
        flags += ["--directory", tmp_path / f"server-{index}", "--drives", refused_drives[index]]
        return run_dcfs("server", "--config", cluster.directory / "config/server-0.toml", *flags, check=False).stderr

    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    run_command("mount", mounted, mount_point)
    try:
        images = [shutil.copyfile(device, tmp_path / device.name) for device in refused_drives[:3]]
        with ThreadPoolExecutor(len(refused_drives)) as executor:
            errors = executor.map(start_new_server, range(len(refused_drives)))
        for drive, cause, error in zip(refused_drives, causes, errors, strict=True):
            assert str(drive) in error and cause in error
        assert "mounted or in use" in run_dcfs("erase-drive", "--yes", mounted, check=False).stderr
    finally:
        run_command("umount", mount_point)
    assert run_dcfs("erase-drive", file_system, check=False).returncode > 0
    for device, image in zip(refused_drives[:3], images, strict=True):
        run_command("cmp", device, image)
        run_dcfs("erase-drive", "--yes", device)
    restart_server(cluster, 0, [cluster.get_servers()[0]["drives"][0], *refused_drives[:3]])
    wait_until(lambda: [drive["state"] for drive in get_drives(cluster, 0)] == ["up"] * 4)


def test_file_system_that_takes_the_name_of_a_drive_is_never_formatted(cluster, create_device, tmp_path):
    drives = [cluster.get_servers()[0]["drives"][0], link_device(tmp_path / "name", create_device())]
    restart_server(cluster, 0, drives)
    wait_until(lambda: len(get_drives(cluster, 0)) == 2)
    file_system = create_device()
    run_command("mkfs.ext4", "-q", file_system)
    link_device(drives[1], file_system)
    restart_server(cluster, 0, drives)
    wait_until(lambda: "reformatted" in get_log(cluster, 0))
    assert "cannot be reformatted" in get_log(cluster, 0)
    run_command("e2fsck", "-fn", file_system)

    wait_until(lambda: run_dcfs("erase-drive", "--yes", file_system, check=False).returncode == 0)
    wait_until(lambda: get_drives(cluster, 0)[1]["state"] == "up")


def test_device_that_is_attached_late_keeps_its_contents(cluster, create_device, tmp_path):
    device = create_device()
    drives = [cluster.get_servers()[0]["drives"][0], tmp_path / "by-id/name"]
    drives[1].parent.mkdir()
    link_device(drives[1], device)
    restart_server(cluster, 0, drives)
    wait_until(lambda: len(get_drives(cluster, 0)) == 2)
    shutil.rmtree(drives[1].parent)
    time.sleep(2)
    assert get_drives(cluster, 0)[1]["state"] == "up", "an open device does not need its name"

    restart_server(cluster, 0, drives)
    wait_until(lambda: get_drives(cluster, 0)[1]["state"] == "out")
    (tmp_path / "staging").mkdir()
    link_device(tmp_path / "staging/name", device).parent.rename(drives[1].parent)
    wait_until(lambda: get_drives(cluster, 0)[1]["state"] == "up")
    assert "drive 1 of server 0 is back" in cluster.run_client_command("events").stdout


def test_a_truncated_drive_file_returns_at_its_configured_size(cluster):
    (cluster.mount() / "file").write_bytes(DATA)
    path = Path(cluster.get_servers()[0]["drives"][0])
    size = path.stat().st_size
    capacity = get_drives(cluster, 0)[0]["raw_bytes"]
    os.truncate(path, size // 4)
    wait_until(lambda: "was reformatted" in get_log(cluster, 0))
    wait_until(lambda: get_drives(cluster, 0)[0]["state"] == "up")
    assert (path.stat().st_size, get_drives(cluster, 0)[0]["raw_bytes"]) == (size, capacity)


def list_blocked_threads(pid):
    """Returns the ids of the threads in uninterruptible sleep."""
    thread_ids = set()
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if "State:\tD" in (path / "status").read_text():
                thread_ids.add(path.name)
    return thread_ids


def check_restart_beside_hung_drive(
    cluster, create_device, tmp_path, signal_number, result_context=contextlib.nullcontext
):
    with contextlib.ExitStack() as stack:
        file_system = create_device()
        run_command("mkfs.ext4", "-q", file_system)
        run_command("mount", "--mkdir", file_system, tmp_path / "below")
        stack.callback(run_command, "umount", "--lazy", tmp_path / "below")
        restart_server(cluster, 0, [cluster.get_servers()[0]["drives"][0], tmp_path / "below/drive"])
        wait_until(lambda: len(get_drives(cluster, 0)) == 2 and get_drives(cluster, 0)[1]["groups"] > 0)

        run_command("fsfreeze", "--freeze", tmp_path / "below")
        stack.callback(run_command, "fsfreeze", "--unfreeze", tmp_path / "below")
        mount = cluster.mount()
        pid = cluster.get_servers()[0]["pids"][0]

        def has_hung_thread():
            earlier_threads = list_blocked_threads(pid)
            (mount / "file").write_bytes(DATA)
            return earlier_threads & list_blocked_threads(pid)

        wait_until(has_hung_thread)
        cluster.signal_server(0, signal_number)
        cluster.wait_for_state(0, "down", "out")
        config = cluster.directory / "config/server-0.toml"
        server = subprocess.Popen([DCFS, "server", "--config", config])
        stack.callback(server.kill)
        wait_until(lambda: server.poll() is not None or cluster.get_status()["servers"][0]["state"] == "up")
        with result_context():
            assert server.poll() is None
        assert [drive["state"] for drive in get_drives(cluster, 0)] == ["up", "out"]


def test_a_server_restarts_while_one_of_its_drives_hangs(cluster, create_device, tmp_path):
    check_restart_beside_hung_drive(cluster, create_device, tmp_path, signal.SIGTERM)


def test_the_space_of_a_deleted_file_is_discarded(cluster, create_device, tmp_path):
    def get_allocated_bytes():
        return (tmp_path / "image-0").stat().st_blocks * 512

    restart_server(cluster, 5, [create_device()])
    wait_until(lambda: [drive["state"] for drive in get_drives(cluster, 5)] == ["up"])
    cluster.wait_until_healthy()
    mount = cluster.mount()
    paths = []

    def has_received_pieces():
        paths.append(mount / str(len(paths)))
        paths[-1].write_bytes(DATA[:MIB])
        return get_allocated_bytes() > 12 * MIB

    wait_until(has_received_pieces)
    (mount / "kept").write_bytes(DATA[: 2 * MIB])
    for path in paths:
        path.unlink()
    wait_until(lambda: get_allocated_bytes() < 6 * MIB)
    assert (cluster.mount() / "kept").read_bytes() == DATA[: 2 * MIB]
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")
