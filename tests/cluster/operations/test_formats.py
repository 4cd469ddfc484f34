"""The stored image of each format version opens, and a newer version is refused."""

import hashlib
import json
import os
import struct
from pathlib import Path

import pytest
from cluster_image import describe_tree, extract_image
from harness import KIB, MIB, compute_crc32c, make_data, run_command, run_dcfs

IMAGES = sorted(Path(__file__).with_name("images").glob("format-*.tar.xz"))


def use_volumes(cluster, mount):
    """Finalizes the upgrade, and copies the existing tree into a new volume."""
    result = cluster.run_client_command("volume create", "team", check=False)
    assert "dcfs upgrade finalize" in result.stderr
    cluster.run_client_command("upgrade finalize")
    paths = list(mount.iterdir())
    inode_count = int(run_command("du", "--inodes", "-s", mount).stdout.split()[0])
    assert json.loads(cluster.run_client_command("usage", "--json", "/").stdout)["inodes"] == inode_count
    expected = describe_tree(mount)
    entry_ids = [cluster.run_client_command("trash add", f"/{path.name}").stdout.strip() for path in paths]
    assert os.listdir(mount) == []
    for entry_id in entry_ids:
        cluster.run_client_command("trash restore", "/", entry_id)
    assert describe_tree(mount) == expected
    cluster.run_client_command("volume create", "team", "--byte-limit", "1GiB")
    run_command("cp", "-a", "--attributes-only", *paths, mount / "team")
    assert json.loads(cluster.run_client_command("usage", "--json", "/team").stdout)["inodes"] == inode_count
    key_directory = cluster.directory / "team-key"
    cluster.run_client_command("credential create", "team", "--volume", "team:ro", "--dir", key_directory)
    run_dcfs("usage", "--config", key_directory / "client.toml", "/team")
    cluster.wait_until_healthy()  # The finalization replaces replicas of the manager.
    assert json.loads(cluster.run_client_command("fsck", "--json").stdout)["corrected_usage_records"] == 0


# One test for all images, because they use the same ports.
@pytest.mark.slow
def test_every_image_opens_whole(prepare_cluster):
    assert IMAGES
    for image in IMAGES:
        cluster = prepare_cluster()
        expected = extract_image(image, cluster.directory)
        cluster.run_cluster_command("up")
        mount = cluster.mount()
        assert describe_tree(mount) == expected
        cluster.wait_until_healthy()
        cluster.run_client_command("fsck")
        assert cluster.get_status()["servers"][0]["drives"][0]["state"] == "up"
        (version,) = {server["version"] for server in cluster.get_status()["servers"]}
        assert version.startswith(run_dcfs("--version").stdout.split()[1] + " (wire ")
        assert f"{version} on 12 servers" in cluster.run_client_command("status").stdout
        cluster.run_client_command("metadata backup", cluster.directory / "backup")

        data = make_data(3 * MIB, seed=1)
        (mount / "new").write_bytes(data)
        cluster.destroy_servers(0, 5)
        description = describe_tree(cluster.mount())
        assert description.pop("new")["sha256"] == hashlib.sha256(data).hexdigest()
        assert description == expected
        cluster.shut_down()

    cluster = prepare_cluster()
    extract_image(IMAGES[1], cluster.directory)
    cluster.run_cluster_command("up")
    use_volumes(cluster, cluster.mount())


def test_a_drive_of_a_newer_version_is_refused_and_left_unchanged(cluster):
    cluster.kill_servers(4)
    drive = Path(cluster.get_servers()[4]["drives"][0])
    with open(drive, "r+b", buffering=0) as file:
        for offset in (0, drive.stat().st_size - 4 * KIB):
            superblock = bytearray(os.pread(file.fileno(), 4 * KIB, offset))
            struct.pack_into("<I", superblock, 16, 2)
            struct.pack_into("<I", superblock, 0, compute_crc32c(superblock[4:]))
            os.pwrite(file.fileno(), superblock, offset)
    contents = drive.read_bytes()
    result = cluster.run_cluster_command("start", "--server", 4, check=False)
    assert result.returncode == 1
    assert "server-4/drive-0: the drive has format version 2" in result.stderr
    assert drive.read_bytes() == contents
