"""Ordinary programs work on a mount, and a second mount sees the results at once."""

import os

import pytest
from harness import MIB, REPOSITORY, make_data, run_command, wait_until
from system_calls import NOBODY, in_each_kernel_mode

STRESSORS = """access chmod chown copy-file dentry dir fallocate fcntl filename flock fpunch hdd link lockf
lockofd mknod msync rename seek symlink touch utime xattr"""


@pytest.mark.parametrize(
    "workload", [["--rw=write", "--bs=1M", "--size=48M"], ["--rw=randwrite", "--bsrange=1k-96k", "--size=12M"]]
)
@in_each_kernel_mode
def test_fio_verifies_on_both_mounts(cluster, workload, tmp_path):
    first, second = cluster.mount(), cluster.mount()
    job = ["fio", "--name=job", "--numjobs=4", "--verify=crc32c", "--end_fsync=1", *workload]
    run_command(*job, f"--directory={first}", cwd=tmp_path)
    run_command(*job, f"--directory={second}", "--verify_only", cwd=tmp_path)


@pytest.mark.smoke
@in_each_kernel_mode
@pytest.mark.slow
def test_copied_and_extracted_trees_equal_their_source(cluster, tmp_path):
    first, second = cluster.mount(), cluster.mount()
    source = REPOSITORY / "src"
    run_command("cp", "-a", source, first / "copy")
    run_command("diff", "-r", source, second / "copy")

    run_command("tar", "-C", second, "-cf", second / "archive.tar", "copy")
    (first / "extracted").mkdir()
    run_command("tar", "-C", first / "extracted", "-xf", first / "archive.tar")
    run_command("tar", "-C", second / "extracted", "--compare", "-f", second / "archive.tar")
    run_command("diff", "-r", source, second / "extracted/copy")


@pytest.mark.smoke
@in_each_kernel_mode
def test_unsynced_writes_and_renames_are_visible_at_once(cluster):
    first, second = cluster.mount(), cluster.mount()
    assert not (second / "final").exists()
    (first / "staging").mkdir()
    with open(first / "staging/file", "wb", buffering=0) as writer:
        for count in range(1, 20):
            writer.write(b"x" * 1000)
            assert (second / "staging/file").read_bytes() == b"x" * 1000 * count
    (first / "staging").rename(first / "final")
    assert not (second / "staging").exists()
    assert (second / "final/file").stat().st_size == 19000


def test_deleted_space_comes_back(cluster):
    mount = cluster.mount()
    (mount / "file").write_bytes(make_data(80 * MIB, 1))
    wait_until(lambda: cluster.get_status()["capacity"]["file_bytes"] == 80 * MIB)
    wait_until(lambda: 100 * MIB <= cluster.get_status()["capacity"]["used_raw_bytes"] < 104 * MIB)
    (mount / "file").unlink()
    wait_until(lambda: cluster.get_status()["capacity"]["used_raw_bytes"] < MIB)


@in_each_kernel_mode
def test_git_repository_is_intact_on_another_mount(mounts):
    first, second = mounts

    def run_git(directory, *arguments):
        identity = ["-c", "user.name=test", "-c", "user.email=test@localhost"]
        return run_command("git", *identity, "-C", directory, *arguments).stdout

    run_command("cp", "-r", REPOSITORY / "src/common", first / "origin")
    for arguments in (["init"], ["add", "."], ["commit", "-m", "first"]):
        run_git(first / "origin", *arguments)
    (second / "origin/status.h").write_text("changed")
    for arguments in (["commit", "-am", "second"], ["gc"], ["clone", ".", "../clone"]):
        run_git(second / "origin", *arguments)
    run_git(first / "clone", "fsck", "--strict")
    assert run_git(first / "clone", "status", "--porcelain") == ""
    assert run_git(first / "clone", "diff", "--name-only", "HEAD~") == "status.h\n"


@in_each_kernel_mode
def test_rsync_preserves_contents_and_attributes(mounts, tmp_path):
    first, second = mounts
    run_command("cp", "-a", REPOSITORY / "src/common", tmp_path)
    with open(tmp_path / "sparse", "wb") as file:
        file.seek(20 * MIB)
        file.write(make_data(MIB, 0))
    os.link(tmp_path / "sparse", tmp_path / "link")
    (tmp_path / "symlink").symlink_to("sparse")
    os.setxattr(tmp_path / "sparse", "user.name", b"value")
    rsync = ["rsync", "--archive", "--hard-links", "--xattrs", "--sparse", "--delete", f"{tmp_path}/"]
    run_command(*rsync, first / "copy")
    assert (second / "copy/sparse").stat().st_blocks * 512 < 2 * MIB
    (tmp_path / "common/status.h").unlink()
    (tmp_path / "common/log.h").write_text("changed")
    run_command(*rsync, "--inplace", second / "copy")
    assert run_command(*rsync, "--checksum", "--dry-run", "--itemize-changes", first / "copy").stdout == ""


def test_stress_ng_verifies_its_file_stressors(cluster):
    mount = cluster.mount()
    stressors = [argument for name in STRESSORS.split() for argument in (f"--{name}", 1)]
    limits = [argument for name in ("copy-file", "fallocate", "hdd") for argument in (f"--{name}-bytes", "128M")]
    counts = ["--dentries", 64, "--dir-dirs", 64]
    # As root, some stressors would drop the machine's caches.
    mount.chmod(0o777)
    options = {"cwd": mount, "user": NOBODY if os.geteuid() == 0 else None}
    run_command("stress-ng", "--verify", "--timeout", 3, *stressors, *limits, *counts, **options)
