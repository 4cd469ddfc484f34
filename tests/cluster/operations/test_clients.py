"""`dcfs client`, `dcfs top`, and what the monitor shows of clients, volumes and backups."""

import contextlib
import errno
import fcntl
import json
import math
import os
import pty
import re
import signal
import socket
import subprocess

import pytest
from harness import DCFS, MIB, import_package, run_dcfs, wait_until
from selenium.webdriver.common.by import By
from system_calls import LIBC, expect_errno, open_descriptor, requires_root
from test_monitoring import browser, fetch_metrics, fetch_text, run_in_background, run_monitor  # noqa: F401

MARKUP = "<img src=x onerror=alert(1)>\x1b[2J\n"


def run_subcommand(cluster, *arguments, check=True):
    return run_dcfs(*arguments, "--config", cluster.config, check=check)


def list_clients(cluster, *options):
    return json.loads(run_subcommand(cluster, "client", "list", "--json", *options).stdout)["clients"]


def find_client(cluster, mount, *options):
    (client,) = [client for client in list_clients(cluster, *options) if client["mount_point"] == str(mount)]
    return client


def get_ranking(cluster, *options):
    return json.loads(run_subcommand(cluster, "top", "--json", *options).stdout)


def test_the_list_follows_mounts_and_libraries_through_a_restart_of_the_cluster(cluster, mounts, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", MARKUP)
    with import_package().Client(cluster.config):
        expected = {(cluster.mount_processes[mount].pid, str(mount), None) for mount in mounts}
        clients = list_clients(cluster)
        assert {(row["pid"], row["mount_point"], row["job_id"]) for row in clients} == {
            *expected,
            (os.getpid(), None, MARKUP),
        }
        version = run_dcfs("--version").stdout.split()[1]
        assert {(row["host"], row["uid"], row["version"]) for row in clients} == {
            (socket.gethostname(), os.geteuid(), version)
        }
        assert len(list_clients(cluster, "--job", MARKUP)) == 1 and list_clients(cluster, "--host", "other") == []
        table = run_subcommand(cluster, "client", "list").stdout
        assert len(table.splitlines()) == 4 and "\x1b" not in table and r"\x1b[2J\n" in table
        cluster.run_cluster_command("down")
        cluster.run_cluster_command("up")
        wait_until(lambda: list_clients(cluster) == clients)
    cluster.mount_processes[mounts[0]].terminate()
    wait_until(lambda: [client["mount_point"] for client in list_clients(cluster)] == [str(mounts[1])])


@pytest.mark.parametrize("is_paused", [False, True])
def test_an_evicted_mount_loses_its_lock_and_changes_nothing(cluster, mounts, is_paused):
    evicted, other = mounts
    descriptor = os.open(evicted / "file", os.O_CREAT | os.O_RDWR)
    with contextlib.ExitStack() as stack:
        stack.callback(LIBC.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"synced")
        os.fsync(descriptor)
        client = find_client(cluster, evicted, "--files")
        (file,) = client["open_files"]
        assert (file["path"], file["inode"], file["locked"]) == ("/file", os.fstat(descriptor).st_ino, True)
        # It starts before the pause, because its execve(2) closes a copy of the descriptor.
        command = ["sh", "-c", 'read line; exec "$@"', "sh", DCFS, "client", "evict", "--config", cluster.config]
        eviction = stack.enter_context(subprocess.Popen([*command, client["id"]], stdin=subprocess.PIPE))
        with cluster.pause_mount(evicted) if is_paused else contextlib.nullcontext():
            eviction.communicate()
            assert eviction.returncode == 0
            with open_descriptor(other / "file", os.O_RDWR) as successor:
                fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        for call in (
            lambda: os.write(descriptor, b"late"),
            lambda: os.pread(descriptor, 1, 0),
            (evicted / "new").touch,
        ):
            with expect_errno(errno.EIO):
                call()
    assert [client["mount_point"] for client in list_clients(cluster)] == [str(other)]
    assert f'client {client["id"]} on host "{client["host"]}" was evicted' in run_subcommand(cluster, "events").stdout
    assert "has evicted client" in (cluster.directory / "logs/mount-0.log").read_text()
    assert (cluster.mount() / "file").read_bytes() == b"synced" and os.listdir(other) == ["file"]


def test_the_list_of_files_has_all_pages(cluster):
    mount = cluster.mount()
    with contextlib.ExitStack() as stack:
        for index in range(700):
            descriptor = stack.enter_context(open_descriptor(mount / str(index), os.O_CREAT | os.O_RDWR))
            if index % 2:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        expected = {(f"/{index}", index % 2 == 1) for index in range(700)}

        def list_files():
            return [(file["path"], file["locked"]) for file in find_client(cluster, mount, "--files")["open_files"]]

        wait_until(lambda: sorted(list_files()) == sorted(expected))


def test_an_eviction_needs_a_known_id_and_the_administrator_credential(cluster):
    mount = cluster.mount()
    for client_id, expected in [
        ("x1", "hexadecimal"),
        ("", "hexadecimal"),
        ("1" * 17, "hexadecimal"),
        ("12", "no client"),
    ]:
        result = run_subcommand(cluster, "client", "evict", client_id, check=False)
        assert result.returncode != 0 and expected in result.stderr
    config = cluster.directory / "restricted.toml"
    config.write_text(re.sub("administrator_credential.*", "", cluster.config.read_text()))
    result = run_dcfs("client", "evict", "--config", config, find_client(cluster, mount)["id"], check=False)
    assert result.returncode == 1 and "administrator_credential" in result.stderr
    (mount / "file").touch()


@requires_root
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_mount_that_dies_while_it_writes_gives_one_event(prepare_cluster, is_restarted):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", "--set", "metadata.shards=3", servers=6)
    cluster.restarts_mounts = is_restarted
    mount, idle_mount = cluster.mount(), cluster.mount()
    client = find_client(cluster, mount)
    (idle_mount / "closed").write_bytes(b"data")
    wait_until(lambda: find_client(cluster, idle_mount, "--files")["open_files"] == [])
    cluster.mount_processes[idle_mount].kill()
    with contextlib.ExitStack() as stack:
        for name in "abcd":
            (mount / name).mkdir()
        for descriptor in [os.open(mount / name / "file", os.O_CREAT | os.O_WRONLY) for name in "abcd"]:
            stack.callback(LIBC.close, descriptor)
            os.write(descriptor, bytes(4 * MIB))
        cluster.mount_processes[mount].kill()
        assert cluster.mount_processes[mount].wait(30) == -signal.SIGKILL
    with run_monitor(cluster) as url:
        wait_until(lambda: fetch_metrics(url).get("dcfs_lost_writers_total"))
    if is_restarted:
        wait_until(lambda: find_client(cluster, mount)["pid"] != client["pid"])
        run_dcfs("mount", "--upgrade", mount)
        assert find_client(cluster, mount)["id"] == client["id"]
    else:
        wait_until(lambda: list_clients(cluster) == [])
    (event,) = [line for line in run_subcommand(cluster, "events").stdout.splitlines() if "unsynced writes" in line]
    assert client["id"] in event and cluster.get_status()["lost_writers"] == 1


def test_top_and_the_page_rank_clients_and_volumes(cluster, browser, monkeypatch):  # noqa: F811
    run_subcommand(cluster, "volume", "create", "names")
    run_subcommand(cluster, "volume", "create", "shards", "--byte-limit", "1GiB")
    writer = cluster.mount()
    monkeypatch.setenv("SLURM_JOB_ID", MARKUP)
    creator = cluster.mount()

    def run_load_and_check(predicate):
        (writer / "shards/file").write_bytes(bytes(8 * MIB))
        for _ in range(20):
            (creator / "names/directory").mkdir()
            (creator / "names/directory").rmdir()
        return predicate()

    def get_busiest(order):
        ranking = get_ranking(cluster, "--sort", order, "--rows", "1")
        return [row["mount_point"] for row in ranking["clients"]] + [row["volume"] for row in ranking["volumes"]]

    def read_table(name):
        return browser.execute_script(f"return [...document.querySelectorAll('#{name} tr')].map(row => row.innerText)")

    with run_monitor(cluster) as url:
        browser.set_window_size(400, 900)
        browser.get(url)
        expected = [str(writer), "shards"], [str(creator), "names"]
        wait_until(lambda: run_load_and_check(lambda: (get_busiest("bytes"), get_busiest("metadata")) == expected))
        ranking = get_ranking(cluster)
        assert [row["host"] for row in ranking["hosts"]] == [socket.gethostname()]
        assert [(row["job_id"], row["written_bytes_per_second"]) for row in ranking["jobs"]] == [(MARKUP, 0)]
        assert "\x1b" not in (text := run_subcommand(cluster, "top").stdout) and "shards" in text
        wait_until(lambda: re.fullmatch(r"Volume.*shards\s+8 MiB of 1 GiB.*names.*", " ".join(read_table("volumes"))))
        wait_until(lambda: run_load_and_check(lambda: "job <img src=x" in "".join(read_table("clients"))))
        assert str(writer) in "".join(read_table("clients")) and not browser.find_elements(By.TAG_NAME, "img")
        assert browser.execute_script("return document.documentElement.scrollWidth <= window.innerWidth")
        assert browser.get_log("browser") == []
        metrics = fetch_metrics(url)
        assert metrics["dcfs_clients"] == 2 and "onerror" not in fetch_text(f"{url}/metrics")
        remove_count = metrics['dcfs_metadata_operations_total{operation="remove"}']
        assert remove_count == metrics['dcfs_metadata_latency_seconds_count{operation="remove"}'] > 0


def test_top_repeats_on_a_terminal(cluster):
    reader, terminal = pty.openpty()
    with open(reader) as output, run_in_background(DCFS, "top", "--config", cluster.config, stdout=terminal):
        os.close(terminal)
        screens = (line for line in output if line.startswith("\x1b[H"))
        assert all("Clients: " in next(screens) for _ in range(2))


def test_the_status_and_the_metrics_give_the_age_of_the_backup(cluster, tmp_path):
    text = run_subcommand(cluster, "status").stdout
    assert "Backup    none" in text and "Capacity  0% used" in text
    with run_monitor(cluster) as url:
        assert fetch_metrics(url)["dcfs_backup_age_seconds"] == math.inf
        run_subcommand(cluster, "metadata", "backup", tmp_path / "backup")
        wait_until(lambda: fetch_metrics(url)["dcfs_backup_age_seconds"] < 600)
    age = cluster.get_status()["metadata"]["backup_age_seconds"]
    cluster.run_cluster_command("down")
    cluster.run_cluster_command("up")
    assert age < cluster.get_status()["metadata"]["backup_age_seconds"] < 600
    assert re.search(r"Backup    \d.* ago", run_subcommand(cluster, "status").stdout)


def test_a_dry_run_tells_whether_a_backup_of_a_healthy_cluster_is_usable(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def get_error(*arguments):
        result = run_subcommand(cluster, "metadata", *arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    assert "write ./-" in get_error("backup", "-") and os.listdir() == []
    for name in ("old", "new"):
        run_subcommand(cluster, "metadata", "backup", name)
        assert "is usable" in run_subcommand(cluster, "metadata", "restore", "--dry-run", name).stdout
    assert "newer backup" in get_error("restore", "--dry-run", "old")
    os.truncate("new", os.path.getsize("new") - 1)
    assert "truncated" in get_error("restore", "--dry-run", "new")
