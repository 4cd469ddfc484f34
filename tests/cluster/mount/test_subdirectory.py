"""The mount option subdir."""

import os
import signal

import pytest
from harness import run_command, run_dcfs
from system_calls import requires_root


@pytest.fixture
def subdirectory_mounts(cluster):
    """A mount of the whole file system, and one of /team/data."""
    whole = cluster.mount()
    (whole / "team/data/inner").mkdir(parents=True)
    (whole / "link").symlink_to("team/data")
    cluster.mount_options.append("subdir=/link")
    cluster.restarts_mounts = True
    return whole, cluster.mount()


def test_a_subdirectory_is_the_root_of_its_mount(subdirectory_mounts):
    whole, mount = subdirectory_mounts
    directory = whole / "team/data"
    assert not (mount / "remote").exists()
    (directory / "remote").write_bytes(b"remote")
    (mount / "inner/file").write_bytes(b"data")
    (mount / "inner/file").rename(mount / "file")
    mount.chmod(0o750)
    assert sorted(os.listdir(mount)) == sorted(os.listdir(directory)) == ["file", "inner", "remote"]
    assert (directory / "file").read_bytes() == b"data" and (mount / "remote").read_bytes() == b"remote"
    assert (mount.stat().st_ino, directory.stat().st_mode & 0o777) == (directory.stat().st_ino, 0o750)
    assert (mount / "..").samefile(mount.parent)
    (directory / "remote").unlink()
    directory.chmod(0o700)
    assert not (mount / "remote").exists() and mount.stat().st_mode & 0o777 == 0o700


@requires_root
def test_a_mount_keeps_its_renamed_subdirectory_through_an_upgrade_and_a_crash(cluster, subdirectory_mounts):
    whole, mount = subdirectory_mounts
    (whole / "team/data").rename(whole / "renamed")
    (whole / "team/data").mkdir()
    run_dcfs("mount", "--upgrade", mount)
    assert os.listdir(mount) == ["inner"]
    cluster.mount_processes[mount].kill()
    assert cluster.mount_processes[mount].wait(30) == -signal.SIGKILL
    (mount / "file").touch()
    assert sorted(os.listdir(whole / "renamed")) == ["file", "inner"]


@requires_root
def test_a_nested_mount_follows_a_rename_in_a_subdirectory(subdirectory_mounts):
    whole, mount = subdirectory_mounts
    run_command("mount", "-t", "tmpfs", "tmpfs", mount / "inner")
    (mount / "inner/local").touch()
    (whole / "team/data/inner").rename(whole / "team/data/moved")
    assert not (mount / "inner").exists() and os.listdir(mount / "moved") == ["local"]
    run_command("umount", mount / "moved")


def test_a_removed_subdirectory_accepts_no_file(subdirectory_mounts):
    whole, mount = subdirectory_mounts
    (whole / "team/data/inner").rmdir()
    (whole / "team/data").rmdir()
    with pytest.raises(OSError, match="No such file|Stale file handle"):
        (mount / "file").touch()


@pytest.mark.parametrize(
    ("path", "expected"),
    [("/absent", "subdirectory /absent: "), ("/file", "/file: not a directory"), ("file", "starts with /, got 'file'")],
)
def test_a_subdirectory_must_be_an_absolute_path_of_a_directory(cluster, path, expected, tmp_path):
    (cluster.mount() / "file").touch()
    options = ",".join([*cluster.mount_options, f"subdir={path}"])
    result = cluster.run_client_command("mount", "--foreground", "-o", options, tmp_path, check=False)
    assert result.returncode != 0 and expected in result.stderr and not tmp_path.is_mount()
