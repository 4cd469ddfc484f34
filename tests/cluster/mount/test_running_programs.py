"""No client can change a file that a mount runs as a program."""

import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import import_package, kill_processes, run_command
from system_calls import expect_errno, in_each_kernel_mode, open_descriptor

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
