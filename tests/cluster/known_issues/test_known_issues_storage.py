"""Open bugs of the drives. Each test asserts the right behaviour."""

import signal

import test_block_devices
from known_issue import expect_known_failure, mark_known_issue

create_device = test_block_devices.create_device


@test_block_devices.pytestmark
@mark_known_issue("a server that is killed while a drive hangs keeps its ports until the drive answers")
def test_a_killed_server_restarts_while_one_of_its_drives_hangs(create_device, prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="128MiB")
    test_block_devices.check_restart_beside_hung_drive(
        cluster, create_device, tmp_path, signal.SIGKILL, result_context=expect_known_failure
    )
