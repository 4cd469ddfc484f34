"""Records the Raft stores that tests/unit/server/recorded_log_test.cpp replays, at the program's highest level.

Run it once for each release that adds a level, and never replace the archive of a released level:

    DCFS_BUILD_DIRECTORY=build/release /usr/bin/python3 -m pytest tests/cluster/operations/record_logs.py
"""

import contextlib
import fcntl
import os
import re
import shutil
import tarfile
import time
from pathlib import Path

from harness import KIB, MIB, REPOSITORY, make_data, run_command

OUTPUT_DIRECTORY = REPOSITORY / "tests/unit/server/recorded_logs"
COMPACTION_SECONDS = 4


def change_namespace(root):
    for index in range(8):
        directory = root / f"directory-{index}"
        (directory / "child").mkdir(parents=True)
        for name in ("kept", "moved", "replaced", "removed"):
            (directory / name).write_bytes(make_data(index * 3 * KIB + 1, index))
        (directory / "symlink").symlink_to("kept")
        os.mkfifo(directory / "fifo")
        for name in ("user.kept", "user.removed"):
            os.setxattr(directory / "kept", name, b"value")
        os.removexattr(directory / "kept", "user.removed")
        (directory / "kept").chmod(0o600)
        os.utime(directory / "kept", (1, 2))
        (directory / "removed").unlink()
    for index in range(1, 8):
        source, target = root / f"directory-{index}", root / f"directory-{index - 1}"
        (source / "moved").rename(target / "replaced")
        (source / "child").rename(target / "moved-child")
        (target / "link").hardlink_to(source / "kept")
    shutil.rmtree(root / "directory-3")


def change_extents(root):
    """Each file gets more extents than one log entry erases."""
    for name in ("compacted", "overwritten", "truncated", "punched", "removed"):
        with open(root / name, "wb", buffering=0) as file:
            for offset in range(0, 1100 * 8 * KIB, 8 * KIB):
                os.pwrite(file.fileno(), b"extent", offset)
            os.fsync(file.fileno())
            if name == "truncated":
                file.truncate(20 * KIB)
            if name in ("overwritten", "truncated"):
                os.pwrite(file.fileno(), make_data(9 * MIB, 1), 0)
    run_command("fallocate", "--punch-hole", "--offset", KIB, "--length", 9 * MIB, root / "punched")
    (root / "removed").unlink()
    with open(root / "large", "wb", buffering=0) as file:
        file.write(make_data(2 * MIB, 2))
        os.fsync(file.fileno())
        (root / "large").unlink()


def change_volumes(cluster, root):
    for name in ("team", "deleted"):
        cluster.run_client_command("volume create", name, "--byte-limit", "1GiB")
    cluster.run_client_command("volume set", "team", "--inode-limit", 1000)
    cluster.run_client_command("volume delete", "deleted")
    for name in ("purged", "trashed", "kept"):
        run_command("cp", "-a", root / "directory-0", root / "team" / name)
    cluster.run_client_command("trash add", "/team/purged")
    cluster.run_client_command("trash purge", "team", "--all", "--wait")
    cluster.run_client_command("trash add", "/team/trashed")
    cluster.run_client_command("credential create", "team", "--volume", "team:rw", "--dir", cluster.directory / "team")
    cluster.run_client_command("credential revoke", "team")


def append_records(path):
    with open(path, "ab", buffering=0) as file:
        for index in range(20):
            file.write(make_data(5 * KIB, index))
            os.fsync(file.fileno())


def revoke_leases(cluster, paused_mount, other_mount):
    descriptor = os.open(paused_mount / "contended", os.O_CREAT | os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"unsynced")
    with cluster.pause_mount(paused_mount):
        with open(other_mount / "contended", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"synced")
        time.sleep(2)
    with contextlib.suppress(OSError):
        os.close(descriptor)


def write_archive(raft_directory, level):
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    with tarfile.open(OUTPUT_DIRECTORY / f"level-{level}.tar.xz", "w:xz") as archive:
        for path in sorted(raft_directory.glob("[0-9]*-*/*")):
            if not path.name.startswith("LOG"):
                archive.add(path, f"level-{level}/{path.relative_to(raft_directory)}")


def test_record_logs(prepare_cluster):
    cluster = prepare_cluster()
    settings = ["metadata.shards=2", "compaction.quiet_period=1s", "rebuild.grace_period=1s"]
    cluster.create(*[f"--set={setting}" for setting in settings], servers=5)
    level = re.search(r"metadata (\d+)", cluster.run_client_command("status").stdout)[1]
    first_mount, second_mount = cluster.mount(), cluster.mount()
    change_namespace(first_mount)
    change_extents(first_mount)
    change_volumes(cluster, first_mount)
    for _ in range(2):
        cluster.run_client_command("config set", "compaction.quiet_period", "1h")
        append_records(second_mount / "log")
        cluster.run_client_command("metadata backup", cluster.directory / "backup")
        cluster.run_client_command("config set", "compaction.quiet_period", "1s")
        time.sleep(COMPACTION_SECONDS)
    assert cluster.get_status()["capacity"]["pinned_raw_bytes"] > 0
    revoke_leases(cluster, second_mount, first_mount)
    cluster.destroy_servers(4)
    cluster.wait_for_state(4, "out")
    cluster.run_cluster_command("start", "--server", 4)
    cluster.wait_until_healthy()
    for command in ("maintenance enter", "maintenance leave"):
        cluster.run_client_command(command, "--server", 4)
    cluster.run_client_command("fsck")

    # The final state includes locks, a write lease and an orphan.
    with contextlib.suppress(OSError), open(first_mount / "open", "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
        for offset in range(0, 600, 2):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
        fcntl.lockf(file, fcntl.LOCK_UN, 100, 50)
        (first_mount / "open").unlink()
        time.sleep(1)
        cluster.run_cluster_command("down")
        for process in cluster.mount_processes.values():
            process.kill()
    write_archive(Path(cluster.get_servers()[0]["directory"]) / "raft", level)
