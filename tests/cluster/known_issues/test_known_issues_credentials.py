"""Known issues of credentials, evictions and quotas."""

import errno
import mmap
import os
import time

from harness import MIB, import_package
from known_issue import expect_known_failure, mark_known_issue
from system_calls import open_descriptor


@mark_known_issue("each load of a page needs a lease for stores while the file is open for writing")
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
        expect_known_failure(errno.EDQUOT),
    ):
        assert os.sendfile(target.fileno(), source, 3 * MIB, MIB) == MIB


@mark_known_issue("the usage omits stores until the kernel writes them back", is_race=True)
def test_the_usage_of_a_limited_volume_includes_stores_to_a_mapping(cluster):
    cluster.run_client_command("volume create", "team", "--byte-limit", "1MiB")
    volume = cluster.mount() / "team"
    with open(volume / "file", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"x" * MIB
            time.sleep(4)
            with expect_known_failure():
                assert os.statvfs(volume).f_bavail == 0
