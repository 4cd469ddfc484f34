"""Open bugs in what the kernel caches for a mount."""

import os
import time

import pytest
from harness import MIB, Cluster, wait_until
from known_issue import expect_known_failure, mark_known_issue
from system_calls import BLOCK_SIZE, allocate_range, open_descriptor, requires_root
from test_cached_reads import (
    check_reads_beside_changes,
    check_reads_while_two_mounts_append_and_shrink,
    check_stalled_read,
)
from test_late_replies import PUNCH_MODE, create_late_executor
from test_mapping_races import requires_x86_64
from test_mappings import map_file, repeat_for
from test_mount_restart import crash_and_restart, list_process_ids

pytestmark = requires_root
with_cached_reads = pytest.mark.parametrize(
    "common_mount_options", [("readonly_mmap",)], ids=["readonly_mmap"], indirect=True
)


@with_cached_reads
@mark_known_issue("a restarted mount does not know the running reads", is_race=True)
def test_a_cached_read_across_a_restart_has_the_size_of_its_version(cluster, monkeypatch):
    writing_mount, new_data = cluster.mount(), b"n" * (MIB + 5000)
    monkeypatch.setattr(Cluster, "restarts_mounts", True)
    mount = cluster.mount()
    wait_until(lambda: list_process_ids(mount))

    def restart_and_extend():
        crash_and_restart(mount)
        with open_descriptor(writing_mount / "file", os.O_WRONLY) as writer:
            os.pwrite(writer, new_data, 0)

    with expect_known_failure():
        check_stalled_read(cluster, mount / "file", restart_and_extend, new_data)


@with_cached_reads
@mark_known_issue("a write that waits for a page keeps a read from lowering the size", is_race=True)
def test_cached_reads_return_whole_records_while_two_mounts_append_and_shrink(mounts):
    check_reads_while_two_mounts_append_and_shrink(mounts, expect_known_failure)


@requires_x86_64
@with_cached_reads
@mark_known_issue("a write that waits for a page keeps a read from restoring its size", is_race=True)
def test_cached_reads_succeed_beside_asynchronous_overwrites_on_their_mount(mounts):
    with expect_known_failure():
        check_reads_beside_changes(mounts[0], mounts[:1], ["submit"])


@mark_known_issue("a punch discards a store into its hole that precedes its return", is_race=True)
@pytest.mark.parametrize("length", [100, BLOCK_SIZE], ids=["partial_page", "whole_page"])
def test_a_punch_discards_no_store_that_follows_a_load_of_its_hole(cluster, length):
    path = cluster.mount() / "file"
    path.write_bytes(bytes(BLOCK_SIZE))
    with map_file(path) as (descriptor, mapping), create_late_executor() as executor:
        for _ in repeat_for(5):
            os.pwrite(descriptor, b"o", 0)
            punch = executor.submit(allocate_range, descriptor, PUNCH_MODE, 0, length)
            while mapping[0] != 0 and not punch.done():
                time.sleep(0.001)
            mapping[0] = 1
            punch.result()
            with expect_known_failure():
                assert mapping[0] == 1
