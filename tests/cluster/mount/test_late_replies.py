"""The kernel changes sizes and pages after a reply, when its thread next runs. Announcements can be late too."""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from system_calls import BLOCK_SIZE, open_descriptor, requires_root, run_in_children
from test_cached_sizes import get_cached_size
from test_mapping_races import repeat_in_child
from test_mappings import repeat_for
from test_mount_restart import crash_and_restart

pytestmark = requires_root


def test_an_extension_is_visible_beside_attribute_changes_that_return_late(cluster, mounts):
    first, second = mounts

    def pause_extending_mount():
        """The listing can then show the first mount a size whose announcement has not been sent."""
        with cluster.pause_mount(second):
            time.sleep(0.005)
        time.sleep(0.001)

    def extend_file(name):
        with (
            open_descriptor(first / name, os.O_CREAT | os.O_RDWR) as descriptor,
            open_descriptor(second / name, os.O_WRONLY) as extender,
            repeat_in_child(lambda: os.utime(descriptor), niceness=19),
        ):
            for count in repeat_for(10):
                os.ftruncate(extender, count * BLOCK_SIZE)
                assert get_cached_size(descriptor) == count * BLOCK_SIZE
                time.sleep(random.uniform(0, 0.06))

    def disturb_mounts(function):
        for _ in repeat_for(10):
            function()

    calls = [(extend_file, str(index)) for index in range(16)]
    calls += [(disturb_mounts, pause_extending_mount), (disturb_mounts, lambda: (os.listdir(first), time.sleep(0.002)))]
    with repeat_in_child(lambda: None):
        run_in_children(lambda function, argument: function(argument), calls)


@pytest.mark.parametrize("call", ["fstat", "seek_end"])
def test_a_late_announcement_shows_no_lost_append(cluster, monkeypatch, call):
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    first, second, third = cluster.mount(), cluster.mount(), cluster.mount()
    get_size = {"fstat": lambda file: os.fstat(file).st_size, "seek_end": lambda file: os.lseek(file, 0, os.SEEK_END)}
    for name in "abcd":
        (third / name).write_bytes(b"o")
        writer = os.open(first / name, os.O_WRONLY | os.O_APPEND)
        with open_descriptor(second / name, os.O_RDONLY) as reader, ThreadPoolExecutor() as pool:
            os.write(writer, b"synced")
            os.fsync(writer)
            with cluster.pause_mount(second):
                pool.submit(os.write, writer, b"x" * 1000)
                time.sleep(0.1)
                crash_and_restart(first)
                min_size = (third / name).stat().st_size
                size = pool.submit(get_size[call], reader)
                time.sleep(0.05)
            assert min_size <= size.result() <= (third / name).stat().st_size
        with contextlib.suppress(OSError):
            os.close(writer)
