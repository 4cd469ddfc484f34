"""Volumes, quotas and usage through the commands, a mount and the Python package."""

import ctypes
import errno
import json
import mmap
import os
import time

import pytest
from harness import KIB, MIB, import_package, make_data, run_command, wait_until
from system_calls import LIBC, expect_errno, open_descriptor, run_in_child


def get_usage(cluster, path, *flags):
    return json.loads(cluster.run_client_command("usage", "--json", *flags, path).stdout)


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_a_writer_gets_edquot_and_keeps_every_accepted_byte(cluster, flags):
    cluster.run_client_command("volume create", "team", "--byte-limit", "8MiB")
    mount = cluster.mount()
    path = mount / "team/file"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | flags)
    chunk = make_data(2 * MIB + 1234, seed=1)
    accepted = bytearray()
    with pytest.raises(OSError) as error:
        for _ in range(300):
            accepted += chunk[: os.write(descriptor, chunk)]
            time.sleep(0.05)
    assert error.value.errno == errno.EDQUOT
    os.fsync(descriptor)

    with mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == accepted
        mapping[-4:] = accepted[-4:] = b"tail"
        with expect_errno(errno.EDQUOT):
            os.write(descriptor, chunk)
    os.close(descriptor)
    assert (cluster.mount() / "team/file").read_bytes() == accepted
    assert get_usage(cluster, "/team") == {"bytes": len(accepted), "inodes": 2}
    with expect_errno(errno.EDQUOT):
        (mount / "team/new").touch()
    assert os.statvfs(path).f_bavail == 0

    with expect_errno(errno.EXDEV):
        path.rename(mount / "moved")
    run_command("mv", path, mount / "moved")
    (mount / "team/new").write_bytes(chunk)


def test_usage_and_limits_are_reported(cluster):
    cluster.run_client_command("volume create", "team", "--inode-limit", "100")
    cluster.run_client_command("volume set", "team", "--byte-limit", "64MiB")
    directory = cluster.mount() / "team/directory"
    directory.mkdir()
    (directory / "file").write_bytes(bytes(MIB))
    os.chown(directory / "file", 4321, 4321)

    figures = run_command("df", "-k", "--output=size,used,avail,itotal,iused", directory).stdout.splitlines()[1]
    assert [int(figure) for figure in figures.split()] == [64 * KIB, KIB, 63 * KIB, 100, 3]
    users = get_usage(cluster, "/team", "--by-user")["users"]
    assert [(user["uid"], user["bytes"], user["inodes"]) for user in users] == [(4321, MIB, 1), (0, 0, 2)]
    with import_package().Client(cluster.config) as client:
        assert client.usage("/team/directory") == (MIB, 2)
        with expect_errno(errno.ENOENT):
            client.usage("/team/absent")
    cluster.run_client_command("volume set", "team", "--inode-limit", "unlimited")
    (volume,) = json.loads(cluster.run_client_command("volume list", "--json").stdout)["volumes"]
    assert volume.items() >= {"name": "team", "bytes": MIB, "byte_limit": 64 * MIB, "inode_limit": None}.items()
    assert json.loads(cluster.run_client_command("fsck", "--json").stdout)["corrected_usage_records"] == 0

    (directory.parents[1] / "plain").mkdir()
    for command, *arguments, message in [
        ("volume create", "team", "volume team already exists"),
        ("volume create", "plain", "/plain already exists"),
        ("volume create", "a/b", 'invalid volume name "a/b"'),
        ("volume create", "other", "--byte-limit", "0", "'0' is not positive"),
        ("volume create", "other", "--inode-limit", "-5", "'-5' is not a positive integer"),
        ("volume set", "taem", "--inode-limit", "5", 'volume "taem" does not exist'),
        ("volume set", "team", "expected at least one setting"),
        ("volume delete", "team", "volume team is not empty"),
        ("usage", "team", "'team' must start with /"),
        ("usage", "/team/absent", "/team/absent"),
    ]:
        result = cluster.run_client_command(command, *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr


def test_the_trash_hides_restores_and_purges_a_tree(cluster):
    cluster.run_client_command("volume create", "team", "--trash-retention", "1d")
    volume = cluster.mount() / "team"
    (volume / "tree/directory").mkdir(parents=True)
    (volume / "tree/directory/file").write_bytes(b"data")
    cluster.run_client_command("volume set", "team", "--inode-limit", "1")

    entry_id = cluster.run_client_command("trash add", "/team/tree").stdout.strip()
    assert os.listdir(volume) == [] and not (volume / "tree/directory/file").exists()
    (entry,) = json.loads(cluster.run_client_command("trash list", "--json", "team").stdout)["entries"]
    assert (entry["id"], entry["path"], entry["state"]) == (entry_id, "/team/tree", "retained")
    for command, *arguments, message in [
        ("trash add", "/team", "is the root of a volume"),
        ("trash add", "/", "the root"),
        ("trash add", "/team/absent", "/team/absent"),
        ("trash restore", "team", "123", 'no entry "123"'),
        ("trash restore", "team", entry_id, "--to", "/team/absent/tree", "'absent' does not exist"),
        ("trash purge", "team", "expected an ID, or --all"),
        ("volume delete", "team", "the trash of volume team is not empty"),
    ]:
        result = cluster.run_client_command(command, *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
    cluster.run_client_command("trash restore", "team", entry_id)
    assert (volume / "tree/directory/file").read_bytes() == b"data"

    cluster.run_client_command("trash add", "/team/tree")
    cluster.run_client_command("trash purge", "--all", "--wait", "team")
    assert get_usage(cluster, "/team") == {"bytes": 0, "inodes": 1}
    cluster.run_client_command("volume delete", "team")
    assert not volume.exists()


def fill_volume(cluster, data):
    """Creates the volume `team` with `data` in /team/file, and a byte limit that it has reached."""
    cluster.run_client_command("volume create", "team")
    with import_package().Client(cluster.config) as client:
        client.write_file("/team/file", data)
    cluster.run_client_command("volume set", "team", "--byte-limit", "1MiB")


def test_a_copy_that_meets_the_byte_limit_returns_its_count(cluster):
    fill_volume(cluster, bytes(8 * MIB))
    mount = cluster.mount()
    data = make_data(16 * MIB, seed=1)
    (mount / "source").write_bytes(data)
    assert os.statvfs(mount / "team").f_bavail == 0
    with (
        open_descriptor(mount / "source", os.O_RDONLY) as source,
        open_descriptor(mount / "team/file", os.O_WRONLY) as target,
    ):
        assert os.copy_file_range(source, target, len(data)) == 8 * MIB
        with expect_errno(errno.EDQUOT):
            os.copy_file_range(source, target, 8 * MIB)
    assert (mount / "team/file").read_bytes() == data[: 8 * MIB]


def test_an_allocation_above_the_byte_limit_gives_edquot(cluster):
    cluster.run_client_command("volume create", "team", "--byte-limit", "10MiB")
    with open(cluster.mount() / "team/file", "wb") as file:
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, 11 * MIB)
        assert os.fstat(file.fileno()).st_size == 0
        os.posix_fallocate(file.fileno(), 0, 10 * MIB)


def test_refused_creations_do_not_fill_the_cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    fill_volume(cluster, bytes(2 * MIB))
    mount = cluster.mount()
    wait_until(lambda: os.statvfs(mount / "team").f_bavail == 0)
    data = bytes(4 * MIB)
    call_count = 2 * os.statvfs(mount).f_blocks * os.statvfs(mount).f_frsize // len(data)
    with import_package().Client(cluster.config) as client:
        for _ in range(call_count):
            with expect_errno(errno.EDQUOT):
                client.write_file("/team/new", data)
        client.write_file("/other", data)


def test_sendfile_reads_a_hole_in_a_full_volume(cluster, tmp_path):
    cluster.run_client_command("volume create", "team")
    with import_package().Client(cluster.config) as client:
        client.write_file("/team/file", bytes(2 * MIB))
        client.truncate("/team/file", 4 * MIB)
    cluster.run_client_command("volume set", "team", "--byte-limit", "1MiB")
    path = cluster.mount() / "team/file"
    assert os.statvfs(path).f_bavail == 0
    with (
        open_descriptor(path, os.O_RDWR),
        open_descriptor(path, os.O_RDONLY) as source,
        open(tmp_path / "copy", "wb") as target,
    ):
        assert os.sendfile(target.fileno(), source, 3 * MIB, MIB) == MIB
        # A mapping could fill the hole through the loaded pages.
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0), expect_errno(errno.EDQUOT):
            os.sendfile(target.fileno(), source, 2 * MIB + MIB // 2, MIB // 4)


@pytest.mark.parametrize("closes_descriptor", [False, True])
def test_no_load_lets_the_mapping_of_a_child_fill_a_hole_in_a_full_volume(cluster, tmp_path, closes_descriptor):
    cluster.run_client_command("volume create", "team")
    path = cluster.mount() / "team/file"
    path.write_bytes(bytes(2 * MIB))
    os.truncate(path, 4 * MIB)
    cluster.run_client_command("volume set", "team", "--byte-limit", "1MiB")
    wait_until(lambda: os.statvfs(path).f_bavail == 0)

    def map_and_load(descriptor):
        LIBC.mmap(None, ctypes.c_size_t(4 * MIB), mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        if closes_descriptor:
            os.close(descriptor)
        with expect_errno(errno.EDQUOT):
            os.sendfile(target.fileno(), source, 3 * MIB, MIB)

    with (
        open_descriptor(path, os.O_RDWR) as writer,
        open_descriptor(path, os.O_RDONLY) as source,
        open(tmp_path / "copy", "wb") as target,
    ):
        run_in_child(map_and_load, writer)
