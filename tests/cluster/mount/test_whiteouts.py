"""RENAME_WHITEOUT, and overlayfs, which needs it."""

import ctypes
import errno
import os
import shutil
import stat

from harness import run_command
from system_calls import LIBC, requires_root

pytestmark = requires_root

AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_WHITEOUT = 1, 4


def rename_with_whiteout(source, target, flags=0):
    """Returns the error number, or 0."""
    result = LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_WHITEOUT | flags)
    return result and ctypes.get_errno()


def is_whiteout(path):
    status = path.lstat()
    return (status.st_mode, status.st_rdev, status.st_nlink) == (stat.S_IFCHR, 0, 1)


def test_a_rename_leaves_a_whiteout_within_and_across_shards(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=3", servers=6)
    first, second = cluster.mount(), cluster.mount()
    directories = [first / str(index) for index in range(6)]
    for directory in directories:
        directory.mkdir()
    for index, directory in enumerate(directories):
        file, subdirectory = directories[0] / f"file-{index}", directories[0] / f"directory-{index}"
        file.write_bytes(b"new")
        subdirectory.mkdir()
        (directory / "target").write_bytes(b"old")
        assert (second / "0" / file.name).is_file()
        assert rename_with_whiteout(file, directory / "target", RENAME_NOREPLACE) == errno.EEXIST and file.is_file()
        assert rename_with_whiteout(file, directory / "target") == 0
        assert rename_with_whiteout(subdirectory, directory / "moved") == 0
        for mount in (first, second):
            assert is_whiteout(mount / "0" / file.name) and is_whiteout(mount / "0" / subdirectory.name)
            assert (mount / f"{index}/target").read_bytes() == b"new" and (mount / f"{index}/moved").is_dir()
        file.unlink()
    assert directories[0].stat().st_nlink == 3
    cluster.run_client_command("fsck")


def test_a_whiteout_is_refused_at_the_inode_limit(cluster):
    cluster.run_client_command("volume create", "team", "--inode-limit", "2")
    volume = cluster.mount() / "team"
    (volume / "source").write_bytes(b"data")
    assert rename_with_whiteout(volume / "source", volume / "target") == errno.EDQUOT
    assert os.listdir(volume) == ["source"]
    (volume / "source").rename(volume / "target")
    assert (volume / "target").read_bytes() == b"data"


def test_overlayfs_keeps_its_upper_directory_in_dcfs(mounts, tmp_path):
    first, second = mounts
    lower, merged = tmp_path / "lower", tmp_path / "merged"
    for directory in (lower / "tree", merged, first / "upper", first / "work"):
        directory.mkdir(parents=True)
    for name in ("changed", "renamed", "removed", "tree/file"):
        (lower / name).write_text(name)
    command = ["mount", "-t", "overlay", "-o", f"lowerdir={lower},upperdir={first}/upper,workdir={first}/work"]
    run_command(*command, "overlay", merged)
    try:
        with open(merged / "changed", "a") as file:
            file.write(" again")
        (merged / "renamed").rename(merged / "new")
        (merged / "removed").unlink()
        shutil.rmtree(merged / "tree")
        (merged / "tree").mkdir()
        run_command("umount", merged)
        run_command(*command, "overlay", merged)
        assert sorted(os.listdir(merged)) == ["changed", "new", "tree"] and os.listdir(merged / "tree") == []
        assert [(merged / name).read_text() for name in ("changed", "new")] == ["changed again", "renamed"]
    finally:
        run_command("umount", merged)
    assert is_whiteout(second / "upper/renamed") and (lower / "changed").read_text() == "changed"
