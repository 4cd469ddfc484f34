"""A stopped cluster in an archive, with a description of every file in it.

`python3 tests/cluster/support/cluster_image.py ARCHIVE` writes one with the current build.
Each format version has one image in operations/images, which is never rewritten once that version is released.
Its credentials belong to that image alone.
"""

import hashlib
import json
import os
import random
import shutil
import stat
import sys
import tempfile
from pathlib import Path

from harness import KIB, MIB, Cluster, make_data, run_command

# An image contains its configuration files, so it always uses the same ports.
BASE_PORT = 23900
DIRECTORY_PLACEHOLDER = "@DIRECTORY@"
SERVER_COUNT = 12


def make_compressible_data(size, seed):
    """Every block is different, and both it and its parity are mostly zeros."""
    generator = random.Random(seed)
    return b"".join(generator.randbytes(16).ljust(4 * KIB, b"\0") for _ in range(0, size, 4 * KIB))[:size]


def describe_tree(root):
    description = {}
    for path in sorted(root.rglob("*")):
        status = path.lstat()
        entry = {name: getattr(status, f"st_{name}") for name in ("mode", "uid", "gid", "nlink", "size", "mtime_ns")}
        if path.is_symlink():
            entry["target"] = os.readlink(path)
        else:
            entry["xattrs"] = {name: os.getxattr(path, name).hex() for name in os.listxattr(path)}
        if stat.S_ISREG(status.st_mode):
            entry["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
        description[str(path.relative_to(root))] = entry
    return description


def write_tree(root, seed):
    root.mkdir()
    for size in (0, 1, 4 * KIB, 5000, 64 * KIB, 200 * KIB + 1, MIB, 9 * MIB + 77):
        (root / f"size-{size}").write_bytes(make_compressible_data(size, seed + size))
    (root / "random").write_bytes(make_data(20 * KIB, seed))
    with open(root / "overwritten", "wb", buffering=0) as file:
        file.write(make_compressible_data(2 * MIB, seed))
        for offset in (3, 4 * KIB - 1, MIB + 5, 5 * MIB):
            os.fsync(file.fileno())
            os.pwrite(file.fileno(), make_data(100, offset), offset)
        file.truncate(6 * MIB)
    for index in range(8):
        directory = root / f"directory-{index}"
        directory.mkdir()
        os.link(root / "random", directory / "link")
        (directory / "temporary").write_bytes(make_data(index * 10, index))
        (directory / "temporary").rename(root / f"directory-{index // 2}/moved-{index}")
    (root / "directory-7").rename(root / "directory-0/nested")
    (root / "deleted").write_bytes(make_compressible_data(MIB, seed))
    (root / "deleted").unlink()
    (root / "symlink").symlink_to("directory-0/link")
    (root / os.fsdecode(b"na\xc3\xafve \xff\n")).write_bytes(b"name")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "random", "user.note", b"\0value")
    os.utime(root / "size-1", ns=(1, 1234567890123456789))
    (root / "size-1").chmod(0o4754)


def replace_in_configuration(directory, old, new):
    for path in [directory / "cluster.json", directory / "client.toml", *directory.glob("config/*.toml")]:
        path.write_text(path.read_text().replace(old, new))


def write_image(archive):
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="dcfs-image-")), BASE_PORT)
    try:
        cluster.create(servers=SERVER_COUNT, drive_size="64MiB")
        mount = cluster.mount()
        mount.chmod(0o777)
        write_tree(mount / "clay", seed=1)
        # The first tree ends up in RocksDB's tables and in rebuilt pieces, and the second in the write-ahead logs.
        cluster.destroy_servers(SERVER_COUNT - 1)
        cluster.run_cluster_command("start", "--server", SERVER_COUNT - 1)
        cluster.wait_until_healthy()
        cluster.run_cluster_command("restart")
        cluster.run_client_command("config set", "layout.codec", "reed-solomon")
        write_tree(mount / "reed-solomon", seed=2)
        (cluster.directory / "expected.json").write_text(json.dumps(describe_tree(mount), indent=1))
        cluster.wait_until_healthy()
        run_command("fusermount3", "-u", mount)
        cluster.kill_servers(*range(SERVER_COUNT))
    finally:
        cluster.shut_down()
    replace_in_configuration(cluster.directory, str(cluster.directory), DIRECTORY_PLACEHOLDER)
    exclusions = [f"--exclude={pattern}" for pattern in ("*/logs/*", "mount-*", "LOG", "LOG.old*")]
    run_command("tar", "--sparse", "--xz", "--sort=name", *exclusions, "-cf", archive, "-C", cluster.directory, ".")
    shutil.rmtree(cluster.directory)


def extract_image(archive, directory):
    """Returns the description of the image's files."""
    run_command("tar", "--no-same-owner", "-xf", archive, "-C", directory)
    replace_in_configuration(directory, DIRECTORY_PLACEHOLDER, str(directory))
    return json.loads((directory / "expected.json").read_text())


if __name__ == "__main__":
    write_image(Path(sys.argv[1]).resolve())
