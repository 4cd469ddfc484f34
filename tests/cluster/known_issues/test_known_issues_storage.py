"""Open bugs of the drives and their status. Each test asserts the right behaviour."""

import contextlib
import resource
import signal
import time

import pytest
import test_block_devices
from known_issue import expect_known_failure, mark_known_issue
from test_security import connect_tls, get_port

create_device = test_block_devices.create_device


@test_block_devices.pytestmark
@mark_known_issue("a server that is killed while a drive hangs keeps its ports until the drive answers")
def test_a_killed_server_restarts_while_one_of_its_drives_hangs(create_device, prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="128MiB")
    test_block_devices.check_restart_beside_hung_drive(
        cluster, create_device, tmp_path, signal.SIGKILL, result_context=expect_known_failure
    )


@mark_known_issue("the status omits that a server refuses clients for lack of descriptors")
def test_the_status_shows_a_server_that_lacks_descriptors_for_clients(prepare_cluster):
    descriptor_limit = 400
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    server = cluster.get_servers()[0]
    resource.prlimit(server["pids"][0], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as stack:
        with pytest.raises(OSError):
            for _ in range(descriptor_limit):
                stack.enter_context(connect_tls(get_port(server), cluster.directory / "credentials/client.pem"))
        assert "refuses new clients" in test_block_devices.get_log(cluster, 0)
        time.sleep(1)
        status = cluster.run_client_command("status", check=False).stdout
    assert status
    with expect_known_failure():
        assert "descriptor" in status
