"""Reads through the page cache beside changes of the file's size. Each block must be that of one version."""

import ctypes
import importlib
import mmap
import multiprocessing
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import DCFS, MIB, REPOSITORY, run_dcfs, wait_until
from system_calls import (
    BLOCK_SIZE,
    LIBC,
    allocate_range,
    open_descriptor,
    requires_root,
    run_in_children,
    transfer_asynchronously,
)
from test_cached_sizes import get_cached_size
from test_late_replies import PUNCH_MODE, check_reads_beside_extending_overwrites
from test_mapping_races import repeat_in_child, requires_x86_64
from test_mappings import repeat_for, run_concurrently
from test_mount_privileges import NEW_PID_NAMESPACE

pytestmark = [
    requires_root,
    pytest.mark.parametrize("common_mount_options", [("readonly_mmap",)], ids=["readonly_mmap"], indirect=True),
]

DURATION = 3
MAX_SIZE = 5 * BLOCK_SIZE


def read_once(descriptor):
    """Unlike os.pread(), it does not repeat the call after EINTR."""
    buffer = ctypes.create_string_buffer(2 * MAX_SIZE)
    length = LIBC.pread(descriptor, buffer, ctypes.c_size_t(len(buffer)), ctypes.c_long(0))
    assert length >= 0, os.strerror(ctypes.get_errno())
    return buffer.raw[:length]


def get_block(data, index):
    return data[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE]


class ChangeHistory:
    """A seeded sequence of changes of one file. Each process derives the same versions from it."""

    def __init__(self, kinds):
        self.kinds, self.random, self.versions, self.changes = kinds, random.Random(1), [b""], []

    def get_version(self, number):
        while len(self.versions) <= number:
            self.add_change()
        return self.versions[number]

    def add_change(self):
        data = self.versions[-1]
        kind = "shrink" if len(data) > MAX_SIZE else self.random.choice(self.kinds)
        size = len(data) + self.random.choice((1, 16, 300, 3000))
        offset = self.random.randrange(len(data) + 1)
        if kind == "shrink":
            size = self.random.choice((0, offset))
        elif kind == "append":
            offset = len(data)
        payload = bytes([len(self.versions) % 255 + 1]) * (size - offset)
        if kind in ("append", "overwrite", "submit"):
            self.versions.append(data[:offset] + payload)
        elif kind == "punch":
            self.versions.append(data[:offset] + bytes(len(data[offset : offset + 100])) + data[offset + 100 :])
        else:
            self.versions.append(data[:size].ljust(size, b"\0"))
        self.changes.append((kind, offset, size, payload))

    def apply_change(self, number, descriptor):
        self.get_version(number)
        kind, offset, size, payload = self.changes[number - 1]
        if kind in ("append", "overwrite"):
            assert os.pwrite(descriptor, payload, offset) == len(payload)
        elif kind == "submit":
            assert transfer_asynchronously(descriptor, True, bytearray(payload), offset) == len(payload)
        elif kind == "allocate":
            allocate_range(descriptor, 0, 0, size)
        elif kind == "punch":
            allocate_range(descriptor, PUNCH_MODE, offset, 100)
        else:
            os.ftruncate(descriptor, size)


def check_reads_beside_changes(reading_mount, changing_mounts, kinds, other_calls=()):
    path, history = reading_mount / "file", ChangeHistory(kinds)
    (changing_mounts[0] / "file").touch()
    finished_count = multiprocessing.Value("q", 0, lock=False)

    def change_file():
        descriptors = [os.open(mount / "file", os.O_WRONLY) for mount in changing_mounts]
        for number in repeat_for(DURATION):
            history.apply_change(number, random.choice(descriptors))
            finished_count.value = number
            time.sleep(random.choice((0, 0.001)))

    def read_file():
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            for _ in repeat_for(DURATION):
                first_number = finished_count.value
                data = read_once(descriptor)
                versions = [history.get_version(number) for number in range(first_number, finished_count.value + 2)]
                for index in range(len(data) // BLOCK_SIZE + 1):
                    assert any(get_block(data, index) == get_block(version, index) for version in versions), (
                        f"block {index} of {len(data)} bytes is in no version of sizes {list(map(len, versions))}"
                    )

    def repeat_call(function):
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            for _ in repeat_for(DURATION):
                function(descriptor)
                time.sleep(0.001)

    calls = [(change_file,), *[(read_file,)] * 3, *[(repeat_call, function) for function in other_calls]]
    run_in_children(lambda function, *arguments: function(*arguments), calls)
    assert finished_count.value > 0


def test_a_cached_read_has_the_size_of_its_version(mounts):
    check_reads_beside_extending_overwrites(mounts)


@pytest.mark.parametrize("mount_indexes", [[0], [1], [0, 1]], ids=["local", "remote", "both"])
def test_cached_reads_return_blocks_of_current_versions(mounts, mount_indexes):
    kinds = ["overwrite", "overwrite", "append", "extend", "allocate", "punch", "shrink"]
    check_reads_beside_changes(mounts[0], [mounts[index] for index in mount_indexes], kinds)


def test_cached_reads_return_blocks_of_current_versions_beside_other_replies_with_a_size(mounts):
    other_calls = [
        lambda _: (mounts[0] / "file").stat(),
        lambda descriptor: os.fchmod(descriptor, 0o644),
        lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    ]
    check_reads_beside_changes(mounts[0], mounts, ["overwrite", "extend", "shrink"], other_calls)


@requires_x86_64
def test_asynchronous_appends_do_not_wait_for_a_timeout_beside_cached_reads(cluster):
    path, record_size, record_count = cluster.mount() / "file", 3000, 40
    path.touch()

    def count_slow_appends():
        slow_count = 0
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(record_count):
                start_time = time.monotonic()
                assert transfer_asynchronously(descriptor, True, bytearray(b"x" * record_size), 0) == record_size
                slow_count += time.monotonic() - start_time > 2  # The timeout of a range lock.
        return slow_count

    def read_until_complete():
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            for _ in repeat_for(60):
                data = os.pread(descriptor, MIB, 0)
                assert data.count(0) == 0
                if len(data) == record_size * record_count:
                    break

    assert run_concurrently(count_slow_appends, *[read_until_complete] * 3)[0] <= 1


@requires_x86_64
def test_cached_reads_return_blocks_of_current_versions_beside_writes_that_keep_their_range_locked(mounts):
    check_reads_beside_changes(mounts[0], mounts[1:], ["submit"])


def check_stalled_read(cluster, path, change_file, new_data):
    """Calls `change_file` while a read of `path` waits for a page of its buffer."""
    old_data, stalling_mount = b"o" * (MIB + 100), cluster.mount()
    path.write_bytes(old_data)
    (stalling_mount / "buffer").write_bytes(bytes(2 * MIB))
    with (
        open_descriptor(path, os.O_RDONLY) as reader,
        open_descriptor(stalling_mount / "buffer", os.O_RDONLY) as descriptor,
        mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) as buffer,
        ThreadPoolExecutor(1) as pool,
    ):
        with cluster.pause_mount(stalling_mount):
            read = pool.submit(os.preadv, reader, [buffer], 0)
            time.sleep(0.3)
            change_file()
            assert not read.done() and get_cached_size(reader) == len(new_data)
        data = buffer[: read.result()]
        for index in range(len(data) // BLOCK_SIZE + 1):
            assert get_block(data, index) in (get_block(old_data, index), get_block(new_data, index))
        assert os.pread(reader, 2 * MIB, 0) == new_data


@pytest.mark.parametrize("mount_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("new_size", [MIB - 5000, MIB + 50, MIB + 5000])
def test_a_stalled_cached_read_blocks_no_change_and_ends_like_one_version(cluster, mounts, mount_index, new_size):
    def rewrite_file():
        with open_descriptor(mounts[mount_index] / "file", os.O_WRONLY) as writer:
            if new_size < os.fstat(writer).st_size:
                os.ftruncate(writer, 0)
            os.pwrite(writer, b"n" * new_size, 0)

    check_stalled_read(cluster, mounts[0] / "file", rewrite_file, b"n" * new_size)


def test_an_upgrade_waits_for_a_cached_read(cluster, mounts):
    new_data = b"n" * (MIB + 5000)

    def upgrade_and_extend():
        upgrade.stdin.close()
        time.sleep(0.5)
        with open_descriptor(mounts[1] / "file", os.O_WRONLY) as writer:
            os.pwrite(writer, new_data, 0)

    # A fork would wait for the stalled page fault.
    command = ["sh", "-c", 'cat; exec "$0" mount --upgrade "$1"', DCFS, mounts[0]]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as upgrade:
        check_stalled_read(cluster, mounts[0] / "file", upgrade_and_extend, new_data)
    assert upgrade.returncode == 0


def test_a_stalled_cached_read_keeps_a_deleted_last_block_and_delays_no_read_before_it(cluster, mounts):
    new_data = b"n" * (MIB + 5000)

    def rewrite_and_read():
        with open_descriptor(mounts[1] / "file", os.O_WRONLY) as writer:
            os.pwrite(writer, new_data, 0)
        start_time = time.monotonic()
        with open_descriptor(mounts[0] / "file", os.O_RDONLY) as reader:
            assert os.pread(reader, 10, 0) == new_data[:10]
        assert time.monotonic() - start_time < 15  # A call counts for 20 s.
        time.sleep(0.5)  # The servers delete the old stripe.

    check_stalled_read(cluster, mounts[0] / "file", rewrite_and_read, new_data)


def test_a_process_that_computes_after_a_seek_makes_no_mapping_stale(mounts):
    path, size = mounts[0] / "file", 1024 * MIB + 100
    with open_descriptor(mounts[1] / "file", os.O_CREAT | os.O_WRONLY) as writer:
        os.pwrite(writer, b"o", size - 1)
        has_sought = multiprocessing.Value("b", 0, lock=False)

        def seek_once():
            if not has_sought.value:
                has_sought.value = os.lseek(reader, 0, os.SEEK_END) == size

        with (
            open_descriptor(path, os.O_RDONLY) as reader,
            mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping,
            repeat_in_child(seek_once),
        ):
            mapping.madvise(mmap.MADV_RANDOM)
            wait_until(lambda: has_sought.value)
            os.pwrite(writer, b"n", size - 1)
            os.pwrite(writer, b"appended", size)
            assert mapping[size - 1] == ord("n")


def test_cached_reads_from_outside_the_pid_namespace_return_blocks_of_current_versions(cluster):
    writing_mount = cluster.mount()
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    check_reads_beside_changes(cluster.mount(), [writing_mount], ["overwrite"])


def test_the_audit_workload_gets_no_wrong_answer_across_a_pause_and_an_upgrade(cluster, mounts, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(REPOSITORY / "tests/audit")
    log_path = tmp_path / "events.jsonl"
    workload = importlib.import_module("workload").Workload(dict(enumerate(map(str, mounts))), len(mounts), log_path)
    workload.run_once(str(mounts[0]), "create_objects")
    workload.start()
    try:
        time.sleep(DURATION / 2)
        with cluster.pause_mount(mounts[0]):
            time.sleep(0.5)
        run_dcfs("mount", "--upgrade", mounts[1])
        time.sleep(DURATION / 2)
    finally:
        workload.stop()
    workload.run_once(str(mounts[1]), "check_everything")
    summary = workload.summarize()
    assert summary["calls"] > 0 and summary["wrong"] == summary["error"] == 0, log_path.read_text()


def check_reads_while_two_mounts_append_and_shrink(mounts, error_context):
    """Only the check for failed and short reads runs in `error_context`."""
    min_size, record_size = 5000, 1000
    (mounts[0] / "file").write_bytes(b"x" * min_size)

    def change_file(mount):
        with open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
            for count in repeat_for(DURATION):
                for _ in range(count % 4):
                    os.write(descriptor, bytes([count % 255 + 1]) * record_size)
                os.ftruncate(descriptor, min_size)

    def read_file(mount):
        with open_descriptor(mount / "file", os.O_RDONLY) as descriptor:
            for _ in repeat_for(DURATION):
                with error_context():
                    data = read_once(descriptor)
                    assert len(data) >= min_size
                assert data.count(0) == 0 and data.startswith(b"x" * min_size)
                assert len(data) % record_size == 0 or len(data) % BLOCK_SIZE == 0

    calls = [(function, mount) for function in (change_file, read_file, read_file) for mount in mounts]
    run_in_children(lambda function, mount: function(mount), calls)


def test_an_append_does_not_wait_for_an_untraced_reader_that_waits_for_it(cluster):
    cluster.drop_mount_capabilities("sys_ptrace")
    path = cluster.mount() / "log"
    path.touch()

    def read_and_append(letter):
        with open_descriptor(path, os.O_RDONLY) as reader, open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer:
            for _ in range(200):
                assert b"\0" not in os.read(reader, 65536)
                os.write(writer, letter * 100)

    start_time = time.monotonic()
    run_in_children(read_and_append, [(letter,) for letter in (b"a", b"b", b"c", b"d")])
    assert time.monotonic() - start_time < 20  # Each such wait took 2 s.
    assert path.stat().st_size == 4 * 200 * 100
