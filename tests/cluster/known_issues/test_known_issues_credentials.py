"""Known issues of credentials, evictions and quotas."""

import mmap
import os
import time

from harness import MIB
from known_issue import expect_known_failure, mark_known_issue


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
