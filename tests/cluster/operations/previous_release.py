"""Upgrades between the previous release and this one. scripts/test-upgrade builds that release and runs these tests."""

import errno
import mmap
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, MIB, run_command, wait_until
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, open_descriptor, run_in_children
from test_mappings import repeat_for
from test_mount_restart import crash_and_restart
from test_mount_upgrade import upgrade_mount
from test_release_order import check_locks_after_lost_write
from test_upgrade import get_upgrade_status, make_restart_command
from training_job import check_checkpoint, run_training_job, write_checkpoint

PREVIOUS_BUILD_DIRECTORY = Path(os.environ["DCFS_PREVIOUS_BUILD_DIRECTORY"])
PREVIOUS_DCFS = PREVIOUS_BUILD_DIRECTORY / "bin/dcfs"


@pytest.fixture
def cluster(prepare_cluster):
    """A running cluster of the previous release."""
    cluster = prepare_cluster()
    shape = ["--servers", 12, "--drive-size", "256MiB", "--base-port", cluster.base_port]
    run_command(PREVIOUS_DCFS, "cluster", "up", "--dir", cluster.directory, *shape, "--set", "rebuild.grace_period=5s")
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def has_lower_level(cluster):
    status = get_upgrade_status(cluster)
    return status["feature_level"] < status["max_feature_level"]


@pytest.fixture
def require_lower_level(has_lower_level):
    if not has_lower_level:
        pytest.skip("the previous release has this feature level, so nothing refuses it")


def mount_previous_release(cluster):
    cluster.client_command = [PREVIOUS_DCFS]
    mount_point = cluster.mount()
    cluster.client_command = [DCFS]
    return mount_point


def write_with_previous_library(cluster, path, check=True):
    program = "import dcfs, sys\nwith dcfs.Client(sys.argv[1]).open(sys.argv[2], 'wb') as file: file.write(b'data')"
    environment = os.environ | {"PYTHONPATH": str(PREVIOUS_BUILD_DIRECTORY / "python")}
    return run_command(sys.executable, "-B", "-c", program, cluster.config, path, env=environment, check=check)


def read_log(cluster, name):
    return (cluster.directory / "logs" / f"{name}.log").read_text(errors="replace")


def test_no_call_fails_in_an_upgrade_a_rollback_and_a_finalized_upgrade(cluster, has_lower_level):
    old_mount, new_mount = mounts = [mount_previous_release(cluster), cluster.mount()]
    write_checkpoint(old_mount / "first", 1)
    previous_version = get_upgrade_status(cluster)["servers"][0]["version"]
    if has_lower_level:
        refusal = cluster.run_client_command("upgrade finalize", check=False).stderr
        assert "upgrade every server" in refusal or "requires a newer release on these servers: 0, 1, 2" in refusal
    with run_training_job("upgrade", mounts):
        cluster.run_client_command("upgrade run", "--restart-command", make_restart_command(cluster))
        cluster.run_client_command("metadata backup", cluster.directory / "backup")
    with run_training_job("rollback", mounts):
        command = make_restart_command(cluster, PREVIOUS_DCFS)
        cluster.run_client_command("upgrade run", "--restart-command", command, "--target-version", previous_version)
    run_command(PREVIOUS_DCFS, "fsck", "--config", cluster.config)
    with run_training_job("second-upgrade", mounts):
        cluster.run_cluster_command("restart")
        cluster.run_client_command("upgrade finalize")
    with run_training_job("finalized", mounts):
        write_with_previous_library(cluster, "/library")
        cluster.run_cluster_command("restart")
    status = get_upgrade_status(cluster)
    assert (status["finalized"], len(status["outdated_client_hosts"])) == (True, int(has_lower_level))
    cluster.run_client_command("fsck")
    if not has_lower_level:
        return

    cluster.run_client_command("upgrade finalize", "--min-client-level", status["feature_level"])
    wait_until(lambda: not get_upgrade_status(cluster)["outdated_client_hosts"])
    with pytest.raises(OSError) as error:
        (old_mount / "refused").mkdir()
    assert error.value.errno == errno.EIO
    assert "minimum client level" in read_log(cluster, old_mount.name)
    assert "minimum client level" in write_with_previous_library(cluster, "/refused", check=False).stderr
    assert (new_mount / "library").read_bytes() == b"data"
    check_checkpoint(new_mount / "first", 1)


def append_until_error(path):
    """Returns the number of bytes that write() has acknowledged."""
    byte_count = 0
    with pytest.raises(OSError) as error, open(path, "wb", buffering=0) as file:
        for _ in range(6000):
            byte_count += file.write(b"record")
            time.sleep(0.01)
    assert error.value.errno == errno.EIO
    return byte_count


@pytest.mark.usefixtures("require_lower_level")
def test_a_refused_client_loses_no_acknowledged_write(cluster):
    cluster.run_cluster_command("down")
    cluster.run_cluster_command("up")
    old_mount, new_mount = mount_previous_release(cluster), cluster.mount()
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(append_until_error, old_mount / "log")
        wait_until((new_mount / "log").exists)
        level = get_upgrade_status(cluster)["max_feature_level"]
        cluster.run_client_command("upgrade finalize", "--min-client-level", level)
    assert len((new_mount / "log").read_bytes()) == writer.result()


def test_an_upgrade_continues_after_the_loss_of_a_server(cluster, has_lower_level):
    mounts = [mount_previous_release(cluster), cluster.mount()]
    write_checkpoint(mounts[0] / "first", 1)
    command = make_restart_command(cluster)
    with run_training_job("job", mounts):
        result = cluster.run_client_command(
            "upgrade run", "--restart-command", f"test {{id}} != 3 && {command}", check=False
        )
        assert "the restart command of server 3" in result.stderr
        if has_lower_level:
            assert cluster.run_client_command("upgrade finalize", check=False).returncode == 1
        cluster.destroy_servers(8)
        cluster.wait_for_state(8, "out")
        progress = cluster.run_client_command("upgrade run", "--restart-command", command).stderr
        assert "skipping server 8" in progress
        assert "restarting server 2" not in progress
        if has_lower_level:
            assert "these servers: 8" in cluster.run_client_command("upgrade finalize", check=False).stderr
        cluster.run_client_command("remove", "--server", 8)
        cluster.run_client_command("upgrade finalize")
    check_checkpoint(mounts[1] / "first", 1)
    cluster.run_client_command("fsck")


def test_this_release_restores_a_cluster_that_runs_the_previous_one(cluster):
    write_checkpoint(mount_previous_release(cluster) / "first", 1)
    backup = cluster.directory / "backup"
    run_command(PREVIOUS_DCFS, "metadata", "backup", "--config", cluster.config, backup)
    cluster.run_cluster_command("down")
    for server in cluster.get_servers():
        shutil.rmtree(Path(server["directory"]) / "raft")
        run_command(PREVIOUS_DCFS, "cluster", "start", "--dir", cluster.directory, "--server", server["id"])
    cluster.run_client_command("metadata restore", backup)
    check_checkpoint(cluster.mount() / "first", 1)


@pytest.mark.usefixtures("require_lower_level")
def test_a_finalized_cluster_restores_an_earlier_backup_and_refuses_the_previous_release(cluster):
    write_checkpoint(mount_previous_release(cluster) / "first", 1)
    backup = cluster.directory / "backup"
    run_command(PREVIOUS_DCFS, "metadata", "backup", "--config", cluster.config, backup)
    cluster.run_cluster_command("restart")
    cluster.run_client_command("upgrade finalize")
    cluster.run_cluster_command("down")
    for server in cluster.get_servers():
        shutil.rmtree(Path(server["directory"]) / "raft")
        cluster.run_cluster_command("start", "--server", server["id"])
    result = run_command(PREVIOUS_DCFS, "metadata", "restore", "--config", cluster.config, backup, check=False)
    assert "use a newer release" in result.stderr
    cluster.run_client_command("metadata restore", backup)
    assert get_upgrade_status(cluster)["finalized"]
    check_checkpoint(cluster.mount() / "first", 1)

    cluster.wait_until_healthy()
    cluster.destroy_servers(11)
    run_command(PREVIOUS_DCFS, "cluster", "start", "--dir", cluster.directory, "--server", 11)
    wait_until(lambda: "install a newer release" in read_log(cluster, "server-11"))
    cluster.wait_for_state(11, "down", "out")


def test_a_punch_beside_another_writer_fails_no_page_fault(cluster):
    first, second = cluster.mount() / "file", cluster.mount() / "file"
    first.write_bytes(b"x" * MIB)

    def punch_holes():
        with open_descriptor(first, os.O_WRONLY) as descriptor:
            for _ in repeat_for(10):
                allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 100, MIB // 2)

    def write_bytes():
        with open_descriptor(second, os.O_WRONLY) as descriptor:
            for _ in repeat_for(10):
                os.pwrite(descriptor, b"y", MIB - 1)
                time.sleep(0.001)

    def load_pages():
        with open(first, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            mapping.madvise(mmap.MADV_RANDOM)  # The kernel then does not repeat a failed read.
            for _ in repeat_for(10):
                assert mapping[: MIB // 2 : MIB // 8][0] == ord("x")
                time.sleep(0.0001)

    run_in_children(lambda function: function(), [[punch_holes], [write_bytes]] + [[load_pages]] * 4)


def test_a_removed_inode_keeps_its_attributes_after_an_upgrade_and_a_crash_of_its_mount(cluster):
    if "--upgrade" not in run_command(PREVIOUS_DCFS, "mount", "--help").stdout:
        pytest.skip("a mount of that release cannot be upgraded in place")
    cluster.restarts_mounts = True
    mount, other = mount_previous_release(cluster), cluster.mount()
    (mount / "file").write_bytes(b"12345")
    with open_descriptor(mount / "file", os.O_PATH) as descriptor:
        expected = os.fstat(descriptor)
        upgrade_mount(mount)
        crash_and_restart(mount)
        (other / "file").unlink()
        time.sleep(4)
        actual = os.fstat(descriptor)
    assert (actual.st_size, actual.st_mtime_ns) == (expected.st_size, expected.st_mtime_ns)


def test_a_lost_write_ends_the_locks_on_a_file_that_was_mapped_before_the_upgrade(cluster):
    check_locks_after_lost_write(cluster, mount_previous_release(cluster), cluster.mount(), upgrade_mount)
