"""Ordinary programs work on a mount, and a second mount sees the results at once."""

import pytest
from harness import MIB, REPOSITORY, make_data, run_command, wait_until


@pytest.mark.parametrize(
    "workload", [["--rw=write", "--bs=1M", "--size=48M"], ["--rw=randwrite", "--bsrange=1k-96k", "--size=12M"]]
)
def test_fio_verifies_on_both_mounts(cluster, workload, tmp_path):
    first, second = cluster.mount(), cluster.mount()
    job = ["fio", "--name=job", "--numjobs=4", "--verify=crc32c", "--end_fsync=1", *workload]
    run_command(*job, f"--directory={first}", cwd=tmp_path)
    run_command(*job, f"--directory={second}", "--verify_only", cwd=tmp_path)


@pytest.mark.smoke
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
