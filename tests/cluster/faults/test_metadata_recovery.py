"""`dcfs metadata backup`, `restore` and `recover-quorum` on real processes."""

import errno
import itertools
import json
import os
import shutil
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest
from harness import DCFS, KIB, MIB, make_data, run_command, run_dcfs, wait_until
from system_calls import requires_root

FILE_SIZES = [0, 1, 100 * KIB + 3, 9 * MIB + 17]
MANAGER = 0


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=3s", "--set", "metadata.shards=2")
    return cluster


def write_tree(directory):
    """Creates two directories, which go to different shards."""
    for index in range(2):
        (directory / str(index)).mkdir(parents=True)
        for size in FILE_SIZES:
            (directory / str(index) / str(size)).write_bytes(make_data(size, f"{directory.name}{index}{size}"))


def check_tree(directory):
    for index in range(2):
        assert sorted(int(path.name) for path in (directory / str(index)).iterdir()) == FILE_SIZES
        for size in FILE_SIZES:
            assert (directory / str(index) / str(size)).read_bytes() == make_data(
                size, f"{directory.name}{index}{size}"
            )


def list_replica_stores(cluster, raft_group="*"):
    """Returns the server id and the directory of each store."""
    servers = cluster.get_servers()
    return [
        (server["id"], store) for server in servers for store in Path(server["directory"]).glob(f"raft/{raft_group}-*")
    ]


def start_servers(cluster, server_ids):
    with ThreadPoolExecutor(len(server_ids)) as executor:
        list(executor.map(lambda server_id: cluster.run_cluster_command("start", "--server", server_id), server_ids))


def erase_stores(cluster, stores, server_ids=None):
    """Restarts the servers of `stores`, or `server_ids`, without those stores."""
    server_ids = server_ids or sorted({server_id for server_id, _ in stores})
    cluster.kill_servers(*server_ids)
    for _, store in stores:
        shutil.rmtree(store)
    start_servers(cluster, server_ids)


def enable_shared_client(cluster):
    """A restore on blank drives suspends it."""
    cluster.run_client_command("credential extend", "shared-client")
    wait_until(lambda: cluster.run_client_command("usage", "/", check=False).returncode == 0)


def back_up(cluster):
    path = cluster.directory / "metadata.backup"
    cluster.run_client_command("metadata backup", path)
    return path


def list_stripe_ids(cluster, path):
    return [stripe["stripe_id"] for stripe in cluster.locate(path)]


def finish_recovery(cluster):
    assert "garbage collection is off" in cluster.run_client_command("status").stdout
    cluster.wait_until_healthy()
    assert "Garbage collection is on again" in cluster.run_client_command("fsck").stdout
    assert cluster.get_status()["metadata"]["garbage_collection"] == "on"


@pytest.mark.parametrize("raft_group", [MANAGER, 1])
def test_recover_quorum_after_three_lost_replicas(cluster, raft_group):
    mount = cluster.mount()
    write_tree(mount / "before")
    erase_stores(cluster, list_replica_stores(cluster, raft_group)[:3])

    def get_status_text():
        result = cluster.run_client_command("status", check=False)
        return result.stdout + result.stderr

    wait_until(lambda: "dcfs metadata recover-quorum" in get_status_text())
    assert "May be lost: changes that only servers" in cluster.run_client_command("metadata recover-quorum").stdout
    check_tree(mount / "before")
    write_tree(mount / "after")
    finish_recovery(cluster)
    mount = cluster.mount()
    check_tree(mount / "before")
    check_tree(mount / "after")


def test_a_file_that_was_compacted_after_the_backup_is_restored(cluster):
    cluster.run_client_command("config set", "compaction.quiet_period", "1h")
    with open(cluster.mount() / "log", "wb", buffering=0) as file:
        for index in range(20):
            file.write(make_data(100, index))
            os.fsync(file.fileno())
    backup_path = back_up(cluster)
    cluster.run_client_command("config set", "compaction.quiet_period", "1s")
    wait_until(lambda: len(cluster.locate("/log")) == 1)
    time.sleep(1)  # Unpinned stripes are deleted within this time.

    erase_stores(cluster, list_replica_stores(cluster, 1))
    cluster.run_client_command("metadata restore", backup_path)
    assert (cluster.mount() / "log").read_bytes() == b"".join(make_data(100, index) for index in range(20))
    finish_recovery(cluster)  # Compaction waits for garbage collection.
    wait_until(lambda: len(cluster.locate("/log")) == 1)
    wait_until(lambda: cluster.get_status()["capacity"]["pinned_raw_bytes"] == 20 * 3 * 4 * KIB)
    cluster.run_client_command("metadata release-backup")
    wait_until(lambda: cluster.get_status()["capacity"]["pinned_raw_bytes"] == 0)


def test_lost_replicas_that_return_are_deleted(cluster):
    write_tree(cluster.mount() / "before")
    old_stores = list_replica_stores(cluster, MANAGER)[:3]
    lost_ids = [server_id for server_id, _ in old_stores]
    cluster.kill_servers(*lost_ids)
    cluster.run_client_command("metadata recover-quorum")
    write_tree(cluster.mount() / "after")
    start_servers(cluster, lost_ids)
    wait_until(lambda: not any(store.exists() for _, store in old_stores))
    finish_recovery(cluster)
    mount = cluster.mount()
    check_tree(mount / "before")
    check_tree(mount / "after")


def test_restore_after_the_loss_of_all_metadata(cluster):
    mount = cluster.mount()
    write_tree(mount / "saved")
    (mount / "deleted").write_bytes(make_data(MIB, 1))
    os.setxattr(mount / "saved", "user.name", b"value")
    backup = back_up(cluster)
    assert stat.S_IMODE(backup.stat().st_mode) == 0o600
    deleted_stripes = list_stripe_ids(cluster, "/deleted")
    (mount / "deleted").unlink()
    (mount / "later").write_bytes(make_data(32 * MIB, 2))
    last_inode, last_stripe = (mount / "later").stat().st_ino, max(list_stripe_ids(cluster, "/later"))
    time.sleep(3)  # The purge of the deleted file takes about a second.
    used_bytes = cluster.get_status()["capacity"]["used_raw_bytes"]
    erase_stores(cluster, list_replica_stores(cluster), range(12))

    assert "dcfs metadata restore" in cluster.run_client_command("init", check=False).stderr
    assert "Lost: its changes since" in cluster.run_client_command("metadata restore", backup).stdout
    for client in (mount, cluster.mount()):
        assert sorted(path.name for path in client.iterdir()) == ["deleted", "saved"]
        check_tree(client / "saved")
    assert os.getxattr(mount / "saved", "user.name") == b"value"
    assert list_stripe_ids(cluster, "/deleted") == deleted_stripes
    with pytest.raises(OSError) as error:
        (mount / "deleted").read_bytes()
    assert error.value.errno == errno.EIO
    (mount / "new").write_bytes(b"new")
    assert (mount / "new").stat().st_ino > last_inode and min(list_stripe_ids(cluster, "/new")) > last_stripe
    assert cluster.get_status()["capacity"]["used_raw_bytes"] >= used_bytes

    report = json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)
    assert [file["path"] for file in report["affected_files"]] == ["/deleted"]
    assert report["garbage_collection"] == "off"
    (mount / "deleted").unlink()
    wait_until(lambda: cluster.run_client_command("fsck", check=False).returncode == 0)
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] < used_bytes - 32 * MIB)
    check_tree(cluster.mount() / "saved")


def test_restored_group_table_finds_rebuilt_and_new_pieces(cluster):
    mount = cluster.mount()
    write_tree(mount / "before")
    backup = back_up(cluster)
    cluster.run_cluster_command("add", "--servers", 4)
    for server_ids in ([10, 11], [9]):
        cluster.destroy_servers(*server_ids)
        cluster.wait_for_state(server_ids[0], "out")
        cluster.wait_until_healthy()
    write_tree(mount / "after")
    erase_stores(cluster, list_replica_stores(cluster, MANAGER), [*range(9), *range(12, 16)])

    cluster.run_client_command("metadata restore", backup)
    for client in (mount, cluster.mount()):
        check_tree(client / "before")
        check_tree(client / "after")
    finish_recovery(cluster)


def test_interrupted_restore_of_one_shard_under_a_backup_taken_under_load(cluster):
    mount = cluster.mount()
    write_tree(mount / "saved")
    source, target = mount / "source", mount / "target"
    source.mkdir()
    target.mkdir()
    is_done = Event()

    def move_files():
        for index in itertools.count():
            (source / str(index)).write_bytes(make_data(100, index))
            (source / str(index)).rename(target / str(index))
            if is_done.is_set():
                return

    with ThreadPoolExecutor() as executor:
        mover = executor.submit(move_files)
        wait_until(lambda: len(os.listdir(target)) > 20)
        backup = back_up(cluster)
        is_done.set()
        mover.result()
    names = set(os.listdir(target))
    source_shard, target_shard = ((path.stat().st_ino - 1) % 128 // 2 for path in (source, target))
    assert source_shard != target_shard
    erase_stores(cluster, list_replica_stores(cluster, 2 - source_shard))

    arguments = [DCFS, "metadata", "restore", "--config", cluster.config, backup]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as interrupted:
        assert "Recovering metadata shard" in interrupted.stdout.readline()
        interrupted.kill()
    cluster.run_client_command("metadata restore", backup)
    mount = cluster.mount()
    check_tree(mount / "saved")
    # The files are on the shard that was not lost. Those whose entries are newer than the backup are in lost+found.
    contents = [path.read_bytes() for name in ("target", "lost+found") for path in (mount / name).glob("*")]
    assert sorted(contents) == sorted(make_data(100, int(name)) for name in names)
    finish_recovery(cluster)


def test_refusals(prepare_cluster):
    cluster, other_cluster = prepare_cluster(), prepare_cluster()
    cluster.create(servers=5)
    other_cluster.create(servers=5)
    backup = back_up(cluster)
    saved = backup.read_bytes()

    def get_error(name, *arguments, config=cluster.config):
        result = run_dcfs("metadata", name, "--config", config, *arguments, check=False)
        assert result.returncode == 1
        return result.stderr

    assert "nothing to recover" in get_error("recover-quorum")
    assert "nothing to recover" in get_error("restore", backup)
    assert "another cluster" in get_error("restore", backup, config=other_cluster.config)
    middle = len(saved) // 2
    damaged = cluster.directory / "damaged"
    for contents, message in [
        (b"", "truncated"),
        (saved[:middle], "truncated"),
        (saved[:-1], "truncated"),
        (saved + b"\0", "corrupt"),
        (saved[:middle] + bytes([saved[middle] ^ 1]) + saved[middle + 1 :], "corrupt"),
        (saved[:8] + b"\3" + saved[9:], "format version 3"),
        (b"some other file" * 10, "not a dcfs metadata backup"),
    ]:
        damaged.write_bytes(contents)
        assert message in get_error("restore", damaged)

    text = cluster.config.read_text()
    client_config = cluster.directory / "other.toml"
    for config_text in (text.replace("administrator.pem", "client.pem"), text.replace("administrator_credential", "#")):
        client_config.write_text(config_text)
        for arguments in (["backup", backup], ["restore", backup], ["recover-quorum"]):
            assert "administrator_credential" in get_error(*arguments, config=client_config)
    assert "cannot create" in get_error("backup", cluster.directory / "missing/backup")
    assert backup.read_bytes() == saved and not list(cluster.directory.glob("*.partial-*"))


def test_fsck_purges_a_restored_file_that_was_deleted_before_the_backup(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=5, drive_size="64MiB")
    mount = cluster.mount()
    path = mount / "deleted"
    path.write_bytes(make_data(100000, 0))
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] > 0)
    with open(path, "rb"):
        path.unlink()
        backup_path = back_up(cluster)
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] == 0)
    run_command("fusermount3", "-u", mount)
    cluster.mount_processes[mount].wait(60)
    erase_stores(cluster, list_replica_stores(cluster, 1))
    cluster.run_client_command("metadata restore", backup_path)
    assert "--purge-unlinked" in cluster.run_client_command("fsck", check=False).stdout
    assert "Purged    1 " in cluster.run_client_command("fsck", "--purge-unlinked", check=False).stdout
    cluster.wait_until_healthy()
    cluster.run_client_command("fsck")


def test_a_backup_into_the_cluster_itself_is_refused(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=2", servers=5, drive_size="64MiB")
    mount = cluster.mount()
    (mount / "backups").mkdir()
    link = cluster.directory / "link"
    link.symlink_to(mount / "backups/target")
    for path in [mount / "backup", mount / "backups/backup", link]:
        result = cluster.run_client_command("metadata backup", path, check=False)
        assert result.returncode != 0 and "is inside the cluster" in result.stderr
    assert list(mount.rglob("*")) == [mount / "backups"]

    other_cluster = prepare_cluster()
    other_cluster.create("--set", "metadata.shards=1", servers=5, drive_size="64MiB")
    for path in [mount / "backup", mount / "backups/backup"]:
        other_cluster.run_client_command("metadata backup", path)


@requires_root
@pytest.mark.usefixtures("private_mount_namespace")
@pytest.mark.parametrize("is_inside", [False, True])
def test_a_backup_into_an_overlay_is_refused_if_its_upper_directory_is_in_the_cluster(cluster, is_inside):
    parent = cluster.mount() if is_inside else cluster.directory
    lower, merged, upper, work = (
        cluster.directory / "lower",
        cluster.directory / "merged",
        parent / "upper",
        parent / "work",
    )
    for directory in (lower, merged, upper, work):
        directory.mkdir()
    run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={lower},upperdir={upper},workdir={work}", merged)
    try:
        result = cluster.run_client_command("metadata backup", merged / "backup", check=False)
    finally:
        run_command("umount", merged)
    assert ("is inside the cluster" in result.stderr) == is_inside
    assert [path.name for path in upper.iterdir()] == ([] if is_inside else ["backup"])


def test_purges_of_a_lost_shards_files_do_not_block_its_recovery(cluster):
    mount = cluster.mount()
    directories = [mount / str(index) for index in range(16)]
    for directory in directories:
        directory.mkdir()
    # The low bits of an inode number identify its shard.
    directory = next(path for path in directories if path.stat().st_ino % 128 != mount.stat().st_ino % 128)
    (directory / "kept").write_bytes(b"data")
    for index in range(100):
        (directory / str(index)).touch()
        cluster.run_client_command("trash add", f"/{directory.name}/{index}")
    erase_stores(cluster, list_replica_stores(cluster, 2)[:3])
    cluster.run_client_command("trash purge", "/", "--all")
    cluster.run_client_command("metadata recover-quorum")
    assert (directory / "kept").read_bytes() == b"data"
