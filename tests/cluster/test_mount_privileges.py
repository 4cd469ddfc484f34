"""Mounts that cannot see or trace their callers."""

import errno
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import DCFS, MIB, run_command
from system_calls import expect_errno, open_descriptor, requires_root

pytestmark = requires_root

NEW_PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]


@pytest.mark.parametrize("mode", [[], ["--foreground"]], ids=["background", "foreground"])
@pytest.mark.parametrize(
    ("launcher", "expected"),
    [
        (["setpriv", "--bounding-set=-sys_ptrace"], "CAP_SYS_PTRACE"),
        (["setpriv", "--bounding-set=-dac_read_search,-sys_admin"], "CAP_DAC_READ_SEARCH, CAP_SYS_ADMIN"),
        (["unshare", "--map-root-user"], "the initial user namespace"),
        (NEW_PID_NAMESPACE, "a /proc of its own PID namespace"),
    ],
)
def test_a_mount_refuses_to_start_and_names_the_missing_privilege(tmp_path, mode, launcher, expected):
    (tmp_path / "client.toml").touch()
    result = run_command(*launcher, DCFS, "mount", *mode, "--config", tmp_path / "client.toml", tmp_path, check=False)
    assert result.returncode != 0 and f"lacks {expected}." in result.stderr and "-o unprivileged" in result.stderr


def test_a_privileged_mount_refuses_changes_from_outside_its_pid_namespace(cluster):
    (cluster.mount() / "file").write_text("old")
    mount_point, log = cluster.directory / "container", cluster.directory / "logs/container.log"
    mount_point.mkdir()
    script = '"$0" mount --config "$1" --log "$2" "$3"; printf new >"$3/file"; echo mounted; read; umount "$3"'
    command = [*NEW_PID_NAMESPACE, "--mount-proc", "bash", "-ec", script, DCFS, cluster.config, log, mount_point]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as container:
        assert container.stdout.readline() == "mounted\n"
        path = Path(f"/proc/{container.pid}/root{mount_point}/file")
        for change in (
            path.unlink,
            path.with_name("directory").mkdir,
            lambda: path.open("a"),
            lambda: os.truncate(path, 0),
        ):
            with expect_errno(errno.EPERM):
                change()
        assert path.read_text() == "new"
        container.communicate("\n")
    assert log.read_text().count("outside the PID namespace") == 1


def test_concurrent_truncations_from_outside_the_pid_namespace_of_an_unprivileged_mount_succeed(cluster):
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mount, barrier = cluster.mount(), threading.Barrier(4, timeout=10)

    def truncate_files(_):
        for index in range(20):
            with open_descriptor(mount / str(index), os.O_RDWR | os.O_CREAT) as descriptor:
                barrier.wait()
                os.ftruncate(descriptor, MIB)

    with ThreadPoolExecutor(barrier.parties) as pool:
        list(pool.map(truncate_files, range(barrier.parties)))
    assert {path.stat().st_size for path in mount.iterdir()} == {MIB}
