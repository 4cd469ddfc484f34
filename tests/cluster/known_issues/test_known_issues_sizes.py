"""Known issues of the size that the kernel has cached, and of writes that end inside a block."""

import os
import time

from known_issue import expect_known_failure, mark_known_issue
from system_calls import open_descriptor, requires_root, run_in_children
from test_cached_sizes import get_cached_size
from test_mapping_races import repeat_in_child
from test_mappings import repeat_for

pytestmark = requires_root


@mark_known_issue("the kernel discards all other sizes while a truncation is in progress", is_race=True)
def test_the_cached_size_follows_a_shrink_during_a_local_truncation(mounts):
    first, second = mounts
    with (
        open_descriptor(first / "file", os.O_CREAT | os.O_RDWR) as descriptor,
        open_descriptor(second / "file", os.O_WRONLY) as other,
        repeat_in_child(lambda: os.ftruncate(descriptor, 10)),
    ):
        for _ in repeat_for(10):
            os.ftruncate(other, 100_000)
            os.ftruncate(other, 100)
            with expect_known_failure():
                assert get_cached_size(descriptor) <= 100


@mark_known_issue("an untraced write that has returned looks like a splice between two parts", is_race=True)
def test_interleaved_unaligned_writes_of_untraced_processes_take_at_most_a_second(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    mounts = [cluster.mount(), cluster.mount()]
    (mounts[0] / "file").touch()
    process_count, length = 4, 1000

    def measure_longest_write(index):
        durations = []
        with open_descriptor(mounts[index % 2] / "file", os.O_WRONLY) as descriptor:
            for offset in range(index * length, 12 * length, process_count * length):
                start_time = time.monotonic()
                os.pwrite(descriptor, bytes([index]) * length, offset)
                durations.append(time.monotonic() - start_time)
        return max(durations)

    durations = run_in_children(measure_longest_write, [[index] for index in range(process_count)])
    with expect_known_failure():
        assert max(durations) < 1
