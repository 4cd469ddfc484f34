"""Processes on a mount whose locks or writes are lost, or outlive them."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import struct
import subprocess
import sys
import time

import pytest
from harness import run_command, wait_until
from system_calls import requires_root
from test_mount_restart import read_mount_log


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


@contextlib.contextmanager
def take_lock_during_pause(cluster, paused_mount, path, lock=fcntl.flock):
    """Holds the exclusive lock on `path`."""
    daemon = cluster.mount_processes[paused_mount]
    with contextlib.ExitStack() as files:
        daemon.send_signal(signal.SIGSTOP)
        try:
            lock(files.enter_context(open(path, "r+b", buffering=0)), fcntl.LOCK_EX)
        finally:
            daemon.send_signal(signal.SIGCONT)
        yield


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_process_that_has_lost_a_lock_changes_nothing_until_it_closes_the_file(cluster, lock):
    paused_mount, mount = cluster.mount(), cluster.mount()
    for name in ("lock", "journal"):
        (mount / name).write_bytes(b"data")
    descriptor = os.open(paused_mount / "lock", os.O_RDWR)
    lock(descriptor, fcntl.LOCK_EX)
    with take_lock_during_pause(cluster, paused_mount, mount / "lock", lock):
        journal = paused_mount / "journal"
        for call in [
            (os.unlink, journal),
            (os.rename, journal, paused_mount / "renamed"),
            (os.link, journal, paused_mount / "link"),
            (os.truncate, journal, 0),
            (os.chmod, journal, 0o600),
            (os.setxattr, journal, "user.name", b"value"),
            (os.open, journal, os.O_WRONLY | os.O_TRUNC),
            (os.mkdir, paused_mount / "directory"),
            (os.ftruncate, descriptor, 0),
            (os.posix_fallocate, descriptor, 0, 100),
            (lock, descriptor, fcntl.LOCK_UN),
        ]:
            assert get_errno(*call) == errno.EIO, call
        assert {path.name: path.read_bytes() for path in mount.iterdir()} == {"lock": b"data", "journal": b"data"}
        subprocess.run(["touch", paused_mount / "unrelated"], check=True)

        assert get_errno(os.close, descriptor) == errno.EIO
        wait_until(lambda: get_errno(os.unlink, journal) == 0)


def test_the_commands_of_a_shell_that_has_lost_a_lock_change_nothing(cluster):
    paused_mount, mount = cluster.mount(), cluster.mount()
    (mount / "journal").touch()
    script = "exec 9>lock; flock 9; echo locked; read; rm journal; echo $?"
    with subprocess.Popen(
        ["bash", "-c", script], cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as shell:
        assert shell.stdout.readline() == "locked\n"
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            assert shell.communicate("\n")[0] == "1\n"
    assert (mount / "journal").exists()


@pytest.mark.parametrize(
    "launcher",
    [
        pytest.param("unshare --mount", marks=pytest.mark.skipif(os.geteuid() != 0, reason="needs root")),
        "setsid --fork",
    ],
)
@pytest.mark.parametrize("preparation", ["true", "exec 8<lock"])
def test_a_detached_job_that_has_inherited_a_lost_lock_changes_nothing(cluster, launcher, preparation):
    paused_mount, mount = cluster.mount(), cluster.mount()
    (mount / "journal").touch()
    command = [
        "flock",
        "lock",
        *launcher.split(),
        "bash",
        "-c",
        f"{preparation}; echo locked; read; rm journal; echo $?",
    ]
    with subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == "locked\n"
        if launcher == "setsid --fork":
            job.wait()
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            # A process with its own handle of the file has lost nothing.
            subprocess.run(["bash", "-ec", "exec 9<lock 8<&9; mkdir unrelated"], cwd=paused_mount, check=True)
            assert job.communicate("\n")[0] == "1\n"
    assert (mount / "journal").exists()


BYSTANDER_SCRIPT = """
import os, sys, threading, time

thread = threading.Thread(target=os.open, args=("lock", getattr(os, sys.argv[1])))
thread.start()
thread.join()
while len(os.listdir("/proc/self/task")) > 1:
    time.sleep(0.001)
os.mkdir(sys.argv[1])
"""


def test_a_process_that_opens_a_file_after_the_loss_of_its_lock_is_no_holder(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "lock").touch()
    command = ["flock", "lock", "bash", "-c", "echo locked; read"]
    with subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == "locked\n"
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            for flag in ("O_RDONLY", "O_PATH"):
                subprocess.run([sys.executable, "-c", BYSTANDER_SCRIPT, flag], cwd=paused_mount)
    assert sorted(os.listdir(mount)) == ["O_PATH", "O_RDONLY", "lock"]


def test_a_process_that_has_a_file_with_a_lost_lock_open_on_another_mount_is_no_holder(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "lock").touch()
    command = ["flock", "lock", "bash", "-c", "echo locked; read"]
    with subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == "locked\n"
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), open(mount / "lock", "rb") as file:
            subprocess.run(["mkdir", paused_mount / "directory"], stdin=file)
    assert (mount / "directory").exists()


def test_many_locks_and_the_many_descriptors_of_another_process_delay_no_renewal(cluster):
    mount, other_mount = cluster.mount(), cluster.mount()
    program = """if True:
        import os, resource, sys
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        descriptors = [os.dup(0) for _ in range(10_000)]
        print(flush=True)
        while True:
            os.mkdir(sys.argv[1])
            os.rmdir(sys.argv[1])
    """
    with contextlib.ExitStack() as stack:
        for index in range(400):
            fcntl.flock(stack.enter_context(open(mount / str(index), "wb")), fcntl.LOCK_EX)
        contender = stack.enter_context(open(other_mount / "0", "rb"))
        command = [sys.executable, "-c", program, mount / "directory"]
        process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        process.stdout.readline()
        for _ in range(30):
            assert get_errno(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN
            time.sleep(0.2)
        assert process.poll() is None


def test_a_cached_read_fails_after_the_loss_of_a_lock(cluster):
    paused_mount, mount = cluster.mount(), cluster.mount()
    path = paused_mount / "file"
    path.write_bytes(b"data")

    def fill_page_cache():
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == b"data"

    fill_page_cache()
    with open(path, "rb", buffering=0) as reader:
        fcntl.flock(reader, fcntl.LOCK_SH)
        with take_lock_during_pause(cluster, paused_mount, mount / "file"):
            fill_page_cache()
            assert get_errno(os.pread, reader.fileno(), 4, 0) == errno.EIO


# The kernel gives the lock owner id of an exited process to the next one that is forked on the same processor.
SUCCESSOR_SCRIPT = """
import fcntl, os, signal, sys

def start_holder(data):
    read_end, write_end = os.pipe()
    if (pid := os.fork()) == 0:
        descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, data)
        os.write(write_end, b"!")
        sys.stdin.read()
        os._exit(0)
    os.read(read_end, 1)
    return pid

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
pid = start_holder(bytes(20 << 20))
os.kill(pid, signal.SIGKILL)
os.waitpid(pid, 0)
pid = start_holder(b"")
print("locked", flush=True)
os.waitpid(pid, 0)
"""


def test_the_late_unlock_of_a_killed_process_spares_its_successor(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", servers=6)
    first_mount, second_mount = cluster.mount(), cluster.mount()
    command = [sys.executable, "-c", SUCCESSOR_SCRIPT, first_mount / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        assert holder.stdout.readline() == "locked\n"
        with open(second_mount / "file", "r+b", buffering=0) as file:
            assert os.fstat(file.fileno()).st_size == 20 << 20
            # This change follows the commit of the killed process, like its unlock.
            os.utime(first_mount / "file")
            assert get_errno(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN


@pytest.mark.parametrize(
    ("is_truncated", "groups"),
    [(False, None), (True, None), pytest.param(False, range(10**9, 10**9 + 2000), marks=requires_root)],
)
def test_the_next_fsync_reports_the_lost_writes_of_a_process_that_has_exited(prepare_cluster, is_truncated, groups):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB", servers=6)
    paused_mount, mount = cluster.mount(), cluster.mount()
    script = (
        "import os, sys; os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), bytes(20 << 20)); print(); input()"
    )
    command = [sys.executable, "-uc", script, paused_mount / "file"]
    daemon = cluster.mount_processes[paused_mount]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, extra_groups=groups) as writer:
        writer.stdout.readline()
        daemon.send_signal(signal.SIGSTOP)
        try:
            size = (mount / "file").stat().st_size
        finally:
            daemon.send_signal(signal.SIGCONT)
        writer.communicate(b"\n")
    with open(paused_mount / "file", "wb" if is_truncated else "rb") as file:
        assert get_errno(os.fsync, file) == (0 if is_truncated or size == 20 << 20 else errno.EIO)
        os.fsync(file)


def test_a_child_that_closes_an_inherited_descriptor_does_not_hide_a_lost_write(cluster, mounts):
    paused_mount, mount = mounts

    def lose_write(name):
        """Returns the descriptor, or None if the mount has committed the write before its pause."""
        descriptor = os.open(paused_mount / name, os.O_CREAT | os.O_RDWR)
        os.write(descriptor, b"lost")
        cluster.mount_processes[paused_mount].send_signal(signal.SIGSTOP)
        try:
            is_lost = (mount / name).read_bytes() == b""
        finally:
            cluster.mount_processes[paused_mount].send_signal(signal.SIGCONT)
        return descriptor if is_lost else os.close(descriptor)

    name, descriptor = next((name, descriptor) for name in "abcdefgh" if (descriptor := lose_write(name)))
    wait_until(lambda: get_errno(os.pread, descriptor, 4, 0) == errno.EIO)
    run_command("true")
    with open(paused_mount / name, "r+b") as later_file:
        assert get_errno(os.fsync, later_file) == errno.EIO
    assert get_errno(os.close, descriptor) == errno.EIO


def test_a_process_that_has_lost_a_lock_changes_no_mapped_file(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "mapped"):
        (mount / name).write_bytes(b"old")
    with (
        open(paused_mount / "lock", "rb") as lock_file,
        open(paused_mount / "mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), contextlib.suppress(OSError):
            zeros.readinto(mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
            mapping.flush()
    assert (mount / "mapped").read_bytes() == b"old"


def test_a_process_that_has_lost_a_lock_changes_no_page_that_it_loads_through_a_read_only_mapping(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "mapped"):
        (mount / name).write_bytes(b"old")
    with (
        open(paused_mount / "lock", "rb") as lock_file,
        open(paused_mount / "mapped", "rb") as read_only_file,
        mmap.mmap(read_only_file.fileno(), 0, prot=mmap.PROT_READ) as read_only_mapping,
        open(paused_mount / "mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
        open(os.memfd_create("copy"), "wb", buffering=0) as copy,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), contextlib.suppress(OSError):
            copy.write(read_only_mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
            zeros.readinto(mapping)
            mapping.flush()
    assert (mount / "mapped").read_bytes() == b"old"


def test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "mapped"):
        (mount / name).write_bytes(b"old")
    script = "import mmap, sys; file = open(sys.argv[1], 'r+b'); mmap.mmap(file.fileno(), 0)[0]"
    with (
        open(paused_mount / "lock", "rb") as lock_file,
        open(paused_mount / "mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        open("/dev/zero", "rb", buffering=0) as zeros,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"), contextlib.suppress(OSError):
            run_command(sys.executable, "-c", script, paused_mount / "mapped", check=False)
            zeros.readinto(mapping)  # A page fault that fails gives EFAULT here, not SIGBUS.
            mapping.flush()
    assert (mount / "mapped").read_bytes() == b"old"


JOB_SCRIPT = """
import mmap, sqlite3, sys

connection = sqlite3.connect("database", isolation_level=None)
connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE entries (id)")
print(flush=True)
for _ in sys.stdin:
    mmap.mmap(-1, 1)[0] = 1  # A page fault.
    print(flush=True)
"""
WRITER_SCRIPT = """
import sqlite3, sys

connection = sqlite3.connect("database", isolation_level=None, timeout=60)
connection.executescript(f"PRAGMA synchronous=FULL; INSERT INTO entries VALUES ({sys.argv[1]})")
print("committed", flush=True)
sys.stdin.read()
"""


def test_sqlite_commits_only_once_the_idle_holder_of_a_lost_lock_has_ended(cluster, mounts):
    """The holder has the WAL index mapped, and could store to the pages that the writers load."""
    paused_mount, mount = mounts
    with contextlib.ExitStack() as stack:

        def start_script(*arguments):
            command = [sys.executable, "-c", *arguments]
            options = {"bufsize": 0, "cwd": paused_mount, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            return stack.enter_context(subprocess.Popen(command, **options))

        job = start_script(JOB_SCRIPT)
        job.stdout.readline()
        reader = stack.enter_context(contextlib.closing(sqlite3.connect(mount / "database", timeout=60)))
        with cluster.pause_mount(paused_mount):
            time.sleep(4)
            assert reader.execute("SELECT id FROM entries").fetchall() == []
        for _ in range(2):
            assert start_script(WRITER_SCRIPT, "9").stdout.readline() == b""
            job.stdin.write(b"\n")
            job.stdout.readline()
        assert f"process {job.pid} has lost a lock" in read_mount_log(paused_mount)
        job.kill()
        job.wait()
        for entry_id in range(3):
            assert start_script(WRITER_SCRIPT, str(entry_id)).stdout.readline() == b"committed\n"
            time.sleep(1.2)
        assert reader.execute("SELECT id FROM entries ORDER BY id").fetchall() == [(0,), (1,), (2,)]


# It becomes the parent of the job, whose lock was opened by a process that has exited.
SUBREAPER_SCRIPT = """
import ctypes, os, subprocess

PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
os.open("lock", os.O_RDONLY)
subprocess.run(["flock", "lock", "setsid", "--fork", "bash", "-c", "read; rm journal"], check=True)
print("locked", flush=True)
os.wait()
"""


def test_a_job_with_a_lost_lock_changes_nothing_although_its_ancestor_has_the_file_open(cluster, mounts):
    paused_mount, mount = mounts
    for name in ("lock", "journal"):
        (mount / name).touch()
    command = [sys.executable, "-c", SUBREAPER_SCRIPT]
    with subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == "locked\n"
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            job.communicate("\n")
    assert (mount / "journal").exists()


def lock_description(file, _):
    fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf, lock_description])
def test_only_the_descriptor_of_a_lost_lock_makes_a_process_its_holder(cluster, mounts, lock):
    paused_mount, mount = mounts
    (mount / "lock").touch()
    with open(paused_mount / "lock", "r+b") as other_file, open(paused_mount / "lock", "r+b") as lock_file:
        lock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock", lock):
            for name, files in [("other", [other_file]), ("lock", [lock_file]), ("both", [other_file, lock_file])]:
                subprocess.run(["mkdir", paused_mount / f"with_{name}"], pass_fds=[file.fileno() for file in files])
        for file in (lock_file, other_file):
            assert get_errno(file.close) == errno.EIO
    assert sorted(os.listdir(mount)) == ["lock", "with_other"]


def test_a_detached_job_with_another_descriptor_of_a_file_with_a_lost_lock_is_no_holder(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "lock").touch()
    command = ["bash", "-c", "exec 9<lock; setsid --fork bash -c 'read; mkdir unrelated'"]
    with (
        subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job,
        open(paused_mount / "lock", "rb") as lock_file,
    ):
        job.wait()
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            job.communicate(b"\n")
    assert (mount / "unrelated").exists()


def test_a_detached_job_is_no_holder_of_the_lost_lock_of_another_detached_job(cluster, mounts):
    paused_mount, mount = mounts
    command = ["bash", "-c", "exec 9>lock; $0; setsid --fork bash -c 'read; mkdir $0' $1"]
    options = {"cwd": paused_mount, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen([*command, "true", "unrelated"], **options) as job,
        subprocess.Popen([*command, "flock 9", "refused"], **options) as holder,
    ):
        job.wait()
        holder.wait()
        with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
            job.communicate(b"\n")
            holder.communicate(b"\n")
    assert sorted(os.listdir(mount)) == ["lock", "unrelated"]


def test_a_detached_job_with_a_lost_lock_changes_nothing_although_the_opener_keeps_another_descriptor(cluster, mounts):
    paused_mount, mount = mounts
    (mount / "journal").touch()
    job = "read; rm journal; echo $?"
    opener = 'exec 9<lock; flock 9; setsid --fork bash -c "$0" 8<&-; exec 9<&-; echo locked; exec sleep 60'
    # The opener inherits descriptor 8, and has it instead of the lock's.
    script = 'exec 8>lock; setsid --fork bash -c "echo \\$\\$; $0" "$1"'
    command = ["bash", "-c", script, opener, job]
    with subprocess.Popen(command, cwd=paused_mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
        opener_id = int(shell.stdout.readline())
        try:
            assert shell.stdout.readline() == "locked\n"
            with take_lock_during_pause(cluster, paused_mount, mount / "lock"):
                shell.stdin.close()
                assert shell.stdout.readline() == "1\n"
        finally:
            os.kill(opener_id, signal.SIGKILL)
    assert (mount / "journal").exists()
