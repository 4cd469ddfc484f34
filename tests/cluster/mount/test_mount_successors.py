"""What the successor of an upgraded or crashed mount inherits, and how it ends if it cannot continue."""

import contextlib
import errno
import fcntl
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, Cluster, run_command, run_dcfs, wait_until
from system_calls import expect_errno, open_descriptor, requires_root
from test_credentials import mount_as_team
from test_mount_restart import crash_and_restart, kill_mount, read_entries, read_mount_log
from test_mount_upgrade import is_locked, upgrade_mount

for_each_successor = pytest.mark.parametrize("replace_program", [upgrade_mount, crash_and_restart])


@pytest.fixture(autouse=True)
def enable_restarts(monkeypatch):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)


def run_with_timeout(mount, function):
    """Aborts the connection of the mount if `function` hangs, which nothing else would end."""
    with ThreadPoolExecutor() as pool:
        try:
            return pool.submit(function).result(timeout=20)
        except TimeoutError:
            run_command("umount", "--force", "--lazy", mount, check=False)
            raise


def list_mount_processes(mount):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if bytes(mount) in (arguments := path.read_bytes().split(b"\0")) and b"--foreground" in arguments:
                process_ids.append(int(path.parent.name))
    return process_ids


@for_each_successor
def test_a_successor_keeps_the_credential_of_its_sessions(cluster, replace_program):
    other = cluster.mount()
    cluster.run_client_command("volume create", "own")
    mount, config = mount_as_team(cluster, "team", "--volume", "own:rw")
    with open(mount / "own/file", "wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster.run_client_command("credential create", "new", "--dir", config.parent / "new", "--volume", "own:rw")
        (config.parent / "new/new.pem").replace(config.parent / "team.pem")
        replace_program(mount)
        time.sleep(4)  # A session that is not renewed expires.
        assert is_locked(other / "own/file", fcntl.flock)
        file.write(b"data")
    assert (other / "own/file").read_bytes() == b"data"


@requires_root
@for_each_successor
@pytest.mark.parametrize("name", ["LD_LIBRARY_PATH", "OPENSSL_CONF", "TZ"])
def test_a_successor_ignores_paths_through_the_mount_in_its_environment(cluster, replace_program, name):
    (cluster.directory / "link").symlink_to("mount-0/software")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(name, str(cluster.directory / "link"))
        mount = cluster.mount()
    (mount / "file").write_bytes(b"data")

    def replace_and_read():
        replace_program(mount)
        return (mount / "file").read_bytes()

    assert run_with_timeout(mount, replace_and_read) == b"data"


@requires_root
@pytest.mark.parametrize("name", ["client.toml", "credentials/client.pem"])
def test_a_restart_needs_no_file_that_has_become_a_link_into_the_mount(cluster, name):
    mount, path = cluster.mount(), cluster.directory / name
    copy = Path(shutil.copy(path, mount))
    original = path.rename(cluster.directory / "original")
    path.symlink_to(copy)
    try:
        kill_mount(mount)
        assert run_with_timeout(mount, copy.read_bytes) == original.read_bytes()
    finally:
        original.replace(path)


@requires_root
def test_a_crashed_mount_with_a_revoked_credential_ends(cluster):
    cluster.mount_options = ["io_timeout=unlimited"]
    cluster.run_client_command("volume create", "own")
    mount, config = mount_as_team(cluster, "team", "--volume", "own:rw")
    cluster.run_client_command("credential revoke", "team")
    kill_mount(mount)
    with pytest.raises(OSError) as raised:
        run_with_timeout(mount, lambda: wait_until(lambda: not (mount / "own").stat()))
    assert raised.value.errno in (errno.ENOTCONN, errno.ECONNABORTED, errno.EACCES)


def test_a_mount_that_crashes_in_a_long_outage_outlasts_it(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    mount = cluster.mount()
    (mount / "file").write_bytes(b"old")
    with open_descriptor(mount / "file", os.O_RDWR) as descriptor:
        cluster.kill_servers(*range(5))
        kill_mount(mount)
        with expect_errno(errno.EIO):
            os.listdir(mount)
        cluster.run_cluster_command("up")
        assert os.listdir(mount) == ["file"]
        os.pwrite(descriptor, b"new", 3)
    assert (cluster.mount() / "file").read_bytes() == b"oldnew"


@requires_root
@pytest.mark.parametrize("method", ["signal", "unmount"])
@pytest.mark.parametrize("log_text", ["cannot resume the mount yet", "has restarted"])
def test_a_successor_that_waits_for_the_cluster_can_be_ended(cluster, method, log_text):
    cluster.mount_options = ["io_timeout=unlimited"]
    mount = cluster.mount()
    cluster.kill_servers(*range(len(cluster.get_servers())))
    kill_mount(mount)
    wait_until(lambda: log_text in read_mount_log(mount))
    [process_id] = list_mount_processes(mount)
    try:
        if method == "signal":
            os.kill(process_id, signal.SIGTERM)
        else:
            subprocess.Popen(["umount", "--no-canonicalize", "--force", "--lazy", mount])
        wait_until(lambda: not list_mount_processes(mount), timeout=20)
    finally:
        for process_id in list_mount_processes(mount):
            os.kill(process_id, signal.SIGKILL)


def test_a_read_only_credential_can_fence_the_requests_of_a_crashed_mount(cluster):
    other = cluster.mount()
    cluster.run_client_command("volume create", "data")
    (other / "data/file").write_bytes(bytes(MIB))
    mount, _ = mount_as_team(cluster, "team", "--volume", "data:ro")
    assert (mount / "data/file").stat().st_size == MIB
    # The successor fails a change that was in progress once it has fenced the requests of its predecessor.
    leaders = cluster.get_status()["metadata"]["leader_servers"]
    with ThreadPoolExecutor() as pool, open_descriptor(mount / "data/file", os.O_RDONLY) as descriptor:
        for server_id in leaders:
            cluster.signal_server(server_id, signal.SIGSTOP)
        call = pool.submit(os.fchmod, descriptor, 0o600)
        time.sleep(0.2)
        kill_mount(mount)
        for server_id in leaders:
            cluster.signal_server(server_id, signal.SIGCONT)
        assert call.exception(timeout=15).errno in (errno.EIO, errno.EROFS)


def test_each_position_of_streams_with_different_names_outlasts_upgrades(cluster):
    mount = cluster.mount()
    for index in range(500):
        os.mknod(mount / f"{2 * index:0250}")
    with contextlib.ExitStack() as stack:
        streams = {}
        for index in range(3):
            os.mknod(mount / f"{300 * index + 1:0250}")
            directory = stack.enter_context(open_descriptor(mount, os.O_RDONLY))
            streams[directory] = [read_entries(directory) for _ in range(170)]
        all_names = sorted(os.listdir(bytes(mount)))
        for _ in range(2):
            upgrade_mount(mount)
            for directory, replies in streams.items():
                for names, position in (reply for reply in replies if reply[0]):
                    os.lseek(directory, position, os.SEEK_SET)
                    expected = all_names[all_names.index(names[-1]) + 1 :][:1]
                    assert read_entries(directory)[0][:1] == expected


def test_an_upgrade_saves_the_names_of_equal_directory_streams_once(cluster):
    mount = cluster.mount()
    names = [f"{index:0250}" for index in range(1000)]
    for name in names:
        os.mknod(mount / name)

    def read_peak_memory():
        status = Path(f"/proc/{cluster.mount_processes[mount].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024

    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(os.scandir(mount)) for _ in range(800)]
        first_names = [next(stream).name for stream in streams]
        previous_peak = read_peak_memory()
        upgrade_mount(mount)
        assert read_peak_memory() < previous_peak + len(streams) * len("".join(names)) / 2
        for index in (0, -1):
            assert [first_names[index], *(entry.name for entry in streams[index])] == names


@requires_root
def test_an_upgrade_names_the_capability_that_the_mount_lacks(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    result = run_dcfs("mount", "--upgrade", cluster.mount(), check=False)
    assert result.returncode == 1 and "CAP_SYS_PTRACE" in result.stderr
