"""Faults that the cluster detects appear in its status, its events and its logs."""

import contextlib
import os
import resource
import subprocess

import pytest
from harness import DCFS, MIB, make_data, wait_until
from test_block_devices import get_log
from test_security import connect_tls, get_port


def test_a_corrupt_drive_is_named_counted_and_scrubbed(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(drive_size="64MiB")
    data = make_data(96 * MIB, 1)
    (cluster.mount() / "file").write_bytes(data)
    server_id = cluster.locate("/file")[-1]["pieces"][0]["server"]
    path = cluster.get_servers()[server_id]["drives"][0]
    with open(path, "r+b") as drive:
        # The superblocks and the journal lie outside this range.
        os.pwrite(drive.fileno(), make_data(59 * MIB, 2), 4 * MIB)
    assert (cluster.mount() / "file").read_bytes() == data

    name = f"drive 0 of server {server_id} ({path})"
    wait_until(lambda: f"the scrub of {name} has ended" in cluster.run_client_command("events").stdout)
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert status["rebuild"]["bytes_rebuilt"] > 0
    assert status["servers"][server_id]["drives"][0]["corrupt_pieces"] > 0
    cluster.run_client_command("fsck")


@pytest.mark.parametrize("fault", ["duplicate id", "changed rack", "foreign credential"])
def test_a_refused_server_logs_the_cause_and_never_gets_the_id(prepare_cluster, fault):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    flags, expected_cause = [], "server id 5 is registered"
    if fault == "changed rack":
        flags, expected_cause = ["--rack", 7], "another rack"
    elif fault == "foreign credential":
        other_cluster = prepare_cluster()
        other_cluster.create(servers=5, drive_size="64MiB")
        flags, expected_cause = ["--credential", other_cluster.directory / "credentials/server.pem"], "credential"
    command = [DCFS, "server", "--config", cluster.directory / "config/server-5.toml", *flags]
    command += ["--address", f"127.0.0.1:{cluster.base_port + 100}", "--directory", cluster.directory / "other"]
    command += ["--drives", cluster.directory / "other-drive"]
    log_path = cluster.directory / "logs/other.log"
    with open(log_path, "w") as log, subprocess.Popen([str(word) for word in command], stderr=log) as process:
        try:
            wait_until(lambda: expected_cause in log_path.read_text(), timeout=20)
            cluster.kill_servers(5)
            cluster.wait_for_state(5, "down")
            if fault == "duplicate id":
                wait_until(lambda: "none of that server's drives" in log_path.read_text(), timeout=20)
                assert "was refused" in cluster.run_client_command("events").stdout
            cluster.run_cluster_command("start", "--server", 5)
            cluster.wait_for_state(5, "up")
            assert cluster.get_status()["servers"][5]["address"] == cluster.get_servers()[5]["address"]
        finally:
            process.kill()


def test_the_status_shows_a_server_that_lacks_descriptors_for_clients(prepare_cluster):
    descriptor_limit = 400
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    server = cluster.get_servers()[0]
    assert "descriptor" not in cluster.run_client_command("status").stdout
    resource.prlimit(server["pids"][0], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as stack:
        with pytest.raises(OSError):
            for _ in range(descriptor_limit):
                stack.enter_context(connect_tls(get_port(server), cluster.directory / "credentials/client.pem"))
        assert "refuses new clients" in get_log(cluster, 0)
        wait_until(lambda: "descriptor" in cluster.run_client_command("status", check=False).stdout, timeout=20)


def test_cancelling_a_drain_does_not_lock_out_the_new_hardware(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="64MiB")
    cluster.run_client_command("config set", "layout.data_pieces", "2")
    cluster.run_client_command("drain", "--server", 5)
    address = f"127.0.0.1:{cluster.base_port + 100}"
    command = [DCFS, "server", "--config", cluster.directory / "config/server-5.toml", "--address", address]
    command += ["--directory", cluster.directory / "other", "--drives", cluster.directory / "other-drive"]
    with subprocess.Popen([str(word) for word in command]) as process:
        try:
            wait_until(lambda: "was refused" in cluster.run_client_command("events").stdout)
            cluster.kill_servers(5)
            cluster.run_client_command("drain", "--server", 5, "--cancel")
            wait_until(lambda: cluster.get_status()["servers"][5]["address"] == address, timeout=20)
        finally:
            process.kill()
