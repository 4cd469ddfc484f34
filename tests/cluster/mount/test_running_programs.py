"""No client can change a file that a mount runs as a program."""

import contextlib
import errno
import mmap
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import import_package, kill_processes, run_command
from system_calls import expect_errno, in_each_kernel_mode, open_descriptor, requires_root
from test_cached_sizes import read_with_sendfile

CAT, ECHO = (Path(shutil.which(name)) for name in ("cat", "echo"))


@pytest.fixture
def paths(mounts):
    shutil.copy(CAT, mounts[1] / "program")
    return [mount / "program" for mount in mounts]


@contextlib.contextmanager
def run_cat(path):
    with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"a")
        assert process.stdout.read(1) == b"a"
        yield process


@in_each_kernel_mode
def test_other_clients_cannot_change_a_running_program(cluster, paths):
    local, remote = paths
    with open_descriptor(remote, os.O_WRONLY) as earlier_writer, run_cat(local) as process:
        for change in (
            lambda: shutil.copyfile(ECHO, remote),
            lambda: os.open(remote, os.O_RDWR),
            lambda: os.truncate(remote, 0),
            lambda: os.write(earlier_writer, b"x"),
            lambda: os.ftruncate(earlier_writer, 0),
        ):
            with expect_errno(errno.ETXTBSY):
                change()
        with import_package().Client(cluster.config) as client, expect_errno(errno.ETXTBSY):
            client.open("/program", "wb")
        assert remote.read_bytes() == CAT.read_bytes()
        remote.chmod(0o700)
        os.rename(shutil.copy(ECHO, remote.with_name("new")), remote)
        assert (process.communicate(b"b")[0], process.returncode) == (b"b", 0)


def test_a_program_can_be_overwritten_and_run_as_soon_as_it_has_exited(paths):
    local, remote = paths
    for source, expected in [(ECHO, "\n"), (CAT, "input")] * 30:
        shutil.copyfile(source, remote)
        assert run_command(local, input="input").stdout == expected


def test_a_program_stays_protected_after_a_failover_but_not_after_the_death_of_its_mount(cluster, paths):
    local, remote = paths
    with run_cat(local):
        cluster.kill_servers(*cluster.list_leaders_first()[:2])
        with expect_errno(errno.ETXTBSY):
            shutil.copyfile(ECHO, remote)
        kill_processes([cluster.mount_processes[local.parent].pid])
        shutil.copyfile(ECHO, remote)


def read_through_mapping(descriptor):
    with mmap.mmap(descriptor, 0) as mapping:
        return mapping[:]


@pytest.mark.parametrize("read_file", [read_through_mapping, read_with_sendfile])
def test_an_earlier_writer_can_read_the_pages_of_a_running_program_but_not_write(paths, read_file):
    local, remote = paths
    with open_descriptor(remote, os.O_RDWR) as writer:
        with run_cat(local) as process:
            assert read_file(writer) == CAT.read_bytes()
            with expect_errno(errno.ETXTBSY):
                os.pwrite(writer, bytes(CAT.stat().st_size), 0)
            assert (process.communicate(b"b")[0], process.returncode) == (b"b", 0)
        os.pwrite(writer, b"new", 0)
    assert local.read_bytes() == b"new" + CAT.read_bytes()[3:]


def test_stores_to_a_running_program_fail_at_their_write_back(paths):
    local, remote = paths
    writer = os.open(remote, os.O_RDWR)
    try:
        with run_cat(local) as process, mmap.mmap(writer, 0) as mapping:
            mapping[:] = bytes(len(mapping))
            with expect_errno(errno.ETXTBSY):
                mapping.flush()
            assert (process.communicate(b"b")[0], process.returncode) == (b"b", 0)
    finally:
        with contextlib.suppress(OSError):
            os.close(writer)
    assert local.read_bytes() == remote.read_bytes() == CAT.read_bytes()


def test_pages_that_were_loaded_while_a_program_ran_accept_stores_after_its_exit(paths):
    local, remote = paths
    with open_descriptor(remote, os.O_RDWR) as writer, mmap.mmap(writer, 0) as mapping:
        with run_cat(local) as process:
            assert mapping[:] == CAT.read_bytes()
            process.kill()  # An ordinary exit would fault on the pages, and so recall them.
        mapping[:3] = b"new"
        mapping.flush()
    assert local.read_bytes() == b"new" + CAT.read_bytes()[3:]


@requires_root
@pytest.mark.parametrize("may_trace", [True, False], ids=["root", "untraced"])
def test_loading_a_program_waits_for_no_timeout(cluster, may_trace):
    if not may_trace:
        cluster.drop_mount_capabilities("sys_ptrace")
    mount = cluster.mount()

    def measure_static_program(path):
        shutil.copy("/sbin/ldconfig", path)
        start_time = time.monotonic()
        run_command(path, "--version")
        return time.monotonic() - start_time

    def measure_library(path):
        """Like the dynamic loader, it reads the header and then maps the file."""
        shutil.copy(CAT, path)
        start_time = time.monotonic()
        with open(path, "rb", buffering=0) as file:
            header = file.read(832)
            with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                assert mapping[:832] == header
        return time.monotonic() - start_time

    # The timeout is 2 s. Load can delay only some of the attempts.
    for measure in (measure_static_program, measure_library):
        assert any(measure(mount / f"{measure.__name__}-{index}") < 1.9 for index in range(3))
