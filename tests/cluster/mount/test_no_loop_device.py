"""Mounts without a loop device, to which the kernel sends no request for syncfs(2)."""

import contextlib
import errno
import mmap
import os
import subprocess
from pathlib import Path

import pytest
from harness import run_command, wait_until
from system_calls import LIBC, expect_errno, open_descriptor, requires_root, sync_file_system

pytestmark = [requires_root, pytest.mark.usefixtures("private_mount_namespace")]


def make_mount_command(cluster):
    # In this mount namespace, the control device of loop devices is /dev/null.
    script = 'mount --bind /dev/null /dev/loop-control; exec "$@"'
    (cluster.directory / "private").mkdir()
    command = ["unshare", "--mount", "sh", "-c", script, "sh", *cluster.client_command, "mount", "--foreground"]
    return [*command, "--config", cluster.config, cluster.directory / "private"]


@contextlib.contextmanager
def mount_without_loop_device(cluster, options):
    """Yields the mount's path and its process."""
    with subprocess.Popen([*make_mount_command(cluster), "-o", ",".join(["unprivileged", *options])]) as process:
        try:
            mount = Path(f"/proc/{process.pid}/root{cluster.directory}/private")
            wait_until(lambda: mount.stat().st_dev != cluster.directory.stat().st_dev)
            yield mount, process
        finally:
            process.terminate()


def test_a_mount_without_a_loop_device_must_be_unprivileged(cluster):
    result = run_command(*make_mount_command(cluster), check=False)
    assert result.returncode != 0 and "without a loop device" in result.stderr and "-o unprivileged" in result.stderr


@pytest.mark.parametrize("options", [[], ["sync"]], ids=["default", "sync"])
def test_a_write_before_syncfs_survives_a_crash(cluster, options):
    with mount_without_loop_device(cluster, ["norestart", *options]) as (mount, process):
        os.write(descriptor := os.open(mount / "file", os.O_CREAT | os.O_WRONLY), b"data")
        sync_file_system(descriptor)
        process.kill()
    LIBC.close(descriptor)
    assert (cluster.mount() / "file").read_bytes() == b"data"


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_only_read_only_shared_mappings_are_allowed_by_default(cluster, is_upgraded):
    with mount_without_loop_device(cluster, []) as (mount, process):
        if is_upgraded:
            command = [*cluster.client_command, "mount", "--upgrade", cluster.directory / "private"]
            run_command("nsenter", "--mount", f"--target={process.pid}", *command)
        (mount / "file").write_bytes(b"data")
        with open_descriptor(mount / "file", os.O_RDWR) as descriptor, expect_errno(errno.ENODEV):
            mmap.mmap(descriptor, 0)
        with open_descriptor(mount / "file", os.O_RDONLY) as descriptor:
            assert mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)[:] == b"data"


@pytest.mark.parametrize("option", ["sync", "async"])
def test_an_explicit_sync_mode_allows_writable_mappings(cluster, option):
    with mount_without_loop_device(cluster, [option]) as (mount, _):
        assert bool(os.statvfs(mount).f_flag & os.ST_SYNCHRONOUS) == (option == "sync")
        (mount / "file").write_bytes(b"old")
        with open_descriptor(mount / "file", os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
            mapping.write(b"new")
            mapping.flush()
        assert (cluster.mount() / "file").read_bytes() == b"new"


@pytest.mark.parametrize("options", [[], ["sync"]], ids=["default", "sync"])
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_write_after_a_remount_survives_a_crash(cluster, options, is_upgraded):
    with mount_without_loop_device(cluster, ["norestart", *options]) as (mount, process):
        namespace, mount_point = ["nsenter", "--mount", f"--target={process.pid}"], cluster.directory / "private"
        run_command(*namespace, "mount", "--internal-only", "-o", "remount,async", mount_point)
        assert not os.statvfs(mount).f_flag & os.ST_SYNCHRONOUS
        if is_upgraded:
            run_command(*namespace, *cluster.client_command, "mount", "--upgrade", mount_point)
        os.write(descriptor := os.open(mount / "file", os.O_CREAT | os.O_WRONLY), b"data")
        sync_file_system(descriptor)
        process.kill()
    LIBC.close(descriptor)
    assert (cluster.mount() / "file").read_bytes() == b"data"
