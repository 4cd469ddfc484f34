"""Open bugs of the drives and their status. Each test asserts the right behaviour."""

import signal

import pytest
import test_block_devices

create_device = test_block_devices.create_device


@test_block_devices.pytestmark
@pytest.mark.xfail(
    strict=True, reason="a server that is killed while a drive hangs keeps its ports until the drive answers"
)
def test_a_killed_server_restarts_while_one_of_its_drives_hangs(create_device, prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="128MiB")
    test_block_devices.check_restart_beside_hung_drive(cluster, create_device, tmp_path, signal.SIGKILL)
