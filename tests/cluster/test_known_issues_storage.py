"""Open bugs of the drives and their status. Each test asserts the right behaviour."""

import signal

import test_block_devices
from harness import wait_until
from known_issue import expect_known_failure, mark_known_issue
from test_block_devices import get_drives, restart_server

create_device = test_block_devices.create_device


@test_block_devices.pytestmark
@mark_known_issue("a server that is killed while a drive hangs keeps its ports until the drive answers")
def test_a_killed_server_restarts_while_one_of_its_drives_hangs(create_device, prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create(servers=6, drive_size="128MiB")
    test_block_devices.check_restart_beside_hung_drive(
        cluster, create_device, tmp_path, signal.SIGKILL, result_context=expect_known_failure
    )


@mark_known_issue("a data thread calls stat on its drive file")
def test_a_drive_file_on_a_hung_file_system_keeps_its_server_up(prepare_cluster):
    lower_cluster, cluster = prepare_cluster(), prepare_cluster()
    lower_cluster.create(servers=6)
    cluster.create(servers=6, drive_size="64MiB")
    mount = lower_cluster.mount()
    restart_server(cluster, 0, [cluster.get_servers()[0]["drives"][0], mount / "drive"])
    wait_until(lambda: [drive["state"] for drive in get_drives(cluster, 0)] == ["up", "up"])
    lower_cluster.mount_processes[mount].send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: get_drives(cluster, 0)[1]["state"] != "up")
        with expect_known_failure():
            assert cluster.get_status()["servers"][0]["state"] == "up"
    finally:
        lower_cluster.mount_processes[mount].send_signal(signal.SIGCONT)
        cluster.kill_servers(0)
