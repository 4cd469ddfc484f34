"""Calls during an outage, and clients whose io_timeout outlasts a power cycle of the cluster."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import import_package, make_data, run_dcfs
from system_calls import open_descriptor

OUTAGE_SECONDS = 35
WAITING_PROGRAM = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(descriptor, bytes(8192))
pages = mmap.mmap(descriptor, 8192)
{prepare}
print(flush=True)
input()
{call}
"""
WAITING_CALLS = {
    "fsync": ("os.write(descriptor, b'a')", "os.write(descriptor, b'b'); os.fsync(descriptor)"),
    "create": ("", "open(sys.argv[1] + '-new', 'w')"),
    "page_fault": ("os.fsync(descriptor)", "pages[0]"),
    "dirty_page": ("pages[0] = 1", "os.mkdir(sys.argv[1] + '-new')"),
}


def write_client_config(cluster, io_timeout):
    path = cluster.directory / "waiting-client.toml"
    path.write_text(f'{cluster.config.read_text()}\nio_timeout = "{io_timeout}"\n')
    return path


def start_waiting_process(directory, prepare, call):
    directory.mkdir()
    command = [sys.executable, "-c", WAITING_PROGRAM.format(prepare=prepare, call=call), directory / "file"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"\n"
    return process


def test_calls_outlast_a_power_cycle_and_killed_processes_exit(cluster):
    cluster.mount_options.append("io_timeout=unlimited")
    mount = cluster.mount()
    data = make_data(3 << 20, 1)
    (mount / "old").write_bytes(data)
    (mount / "directory").mkdir()
    processes = {name: start_waiting_process(mount / name, *steps) for name, steps in WAITING_CALLS.items()}

    def read_through_new_client():
        with import_package().Client(write_client_config(cluster, "10m")) as client, client.open("/old") as file:
            return file.read()

    with ThreadPoolExecutor() as executor:
        writer = start_waiting_process(mount / "writer", *WAITING_CALLS["fsync"])
        cluster.kill_servers(*range(12))
        restart_time = time.monotonic() + OUTAGE_SECONDS
        try:
            for process in (writer, *processes.values()):
                process.stdin.write(b"\n")
            calls = [
                executor.submit(writer.wait),
                executor.submit((mount / "directory/new").write_bytes, data),
                executor.submit(read_through_new_client),
            ]
            time.sleep(5)
            for name, process in processes.items():
                assert process.poll() is None, name
                process.kill()
            time.sleep(restart_time - time.monotonic())
            assert [name for name, process in processes.items() if process.poll() is None] == []
            assert not any(call.done() for call in calls)
        finally:
            cluster.run_cluster_command("up")
        assert [call.result() for call in calls] == [0, len(data), data]
    other_mount = cluster.mount()
    assert (other_mount / "writer/file").read_bytes() == bytes(8192) + b"ab"
    assert (other_mount / "directory/new").read_bytes() == data


def test_concurrent_calls_in_one_directory_fail_within_30_seconds(cluster):
    """So do the overwrites of one file. The kernel runs the calls of each group in sequence."""
    mount, writing_mount, server_ids = cluster.mount(), cluster.mount(), range(len(cluster.get_servers()))
    (writing_mount / "file").write_bytes(bytes(8))

    with (
        ThreadPoolExecutor(16) as pool,
        open_descriptor(mount, os.O_RDONLY) as directory,
        open_descriptor(writing_mount / "file", os.O_WRONLY) as file,
    ):
        try:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGSTOP)
            calls = [pool.submit(lambda name: os.mkdir(name, dir_fd=directory), name) for name in "abcdefgh"]
            calls += [pool.submit(os.pwrite, file, b"x", offset) for offset in range(8)]
            pending_count = len(wait(calls, timeout=31).not_done)
        finally:
            for server_id in server_ids:
                cluster.signal_server(server_id, signal.SIGCONT)
        assert pending_count == 0
        assert [call.exception().errno for call in calls] == [errno.EIO] * len(calls)


def test_connecting_outlasts_a_restart_by_default(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5)
    client_class = import_package().Client
    cluster.kill_servers(*range(5))
    with ThreadPoolExecutor() as executor:
        connection = executor.submit(client_class, cluster.config)
        time.sleep(6)
        cluster.run_cluster_command("up")
        with connection.result() as client:
            assert client.listdir("/") == []


def test_an_invalid_io_timeout_is_named(cluster, tmp_path):
    result = cluster.run_client_command("mount", "-o", "io_timeout=5s", tmp_path, check=False)
    assert "io_timeout: '5s' is neither 'unlimited' nor a duration of at least 30" in result.stderr
    result = run_dcfs("status", "--config", write_client_config(cluster, "never"), check=False)
    assert "io_timeout: 'never'" in result.stderr


def test_a_refused_credential_fails_despite_an_unlimited_timeout(cluster, prepare_cluster):
    other_cluster = prepare_cluster()
    other_cluster.create(servers=5)
    config = write_client_config(cluster, "unlimited")
    config.write_text(config.read_text().replace(str(cluster.directory), str(other_cluster.directory)))
    with pytest.raises(PermissionError):
        import_package().Client(config.rename(other_cluster.directory / config.name))
