"""Drives clusters of real processes through the command line."""

import contextlib
import functools
import importlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = Path(os.environ.get("DCFS_BUILD_DIRECTORY", REPOSITORY / "build/release"))
DCFS = BUILD_DIRECTORY / "bin/dcfs"
LIBRARY = BUILD_DIRECTORY / "lib/libdcfs.so"
PACKAGE_PATH = BUILD_DIRECTORY / "python"
KIB = 1024
MIB = 1024 * KIB


class CommandError(Exception):
    """A command has failed. This is no AssertionError, so that no expected failure accepts it."""


def run_command(*arguments, check=True, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if check and result.returncode != 0:
        raise CommandError(f"{arguments} failed:\n{result.stdout}\n{result.stderr}")
    return result


def run_dcfs(*arguments, check=True):
    return run_command(DCFS, *arguments, check=check)


def wait_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout} s"
        time.sleep(0.1)


def import_package():
    """Returns the Python package dcfs of the build directory."""
    if str(PACKAGE_PATH) not in sys.path:
        sys.path.insert(0, str(PACKAGE_PATH))
    return importlib.import_module("dcfs")


def make_data(size, seed):
    return random.Random(seed).randbytes(size)


def compute_crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value ^ 0xFFFFFFFF


def read_start_time(pid):
    """Returns the start time of the process in clock ticks, or None if there is no such process."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19])


def kill_processes(pids):
    """Sends SIGKILL to all of the processes, then waits for them to end."""
    descriptors = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            descriptors.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(descriptors[-1], signal.SIGKILL)
    for descriptor in descriptors:
        select.select([descriptor], [], [], 30)
        os.close(descriptor)


@contextlib.contextmanager
def pause_process(process_id):
    """SIGSTOP takes effect only once a thread runs. Another one can stay in the kernel, so this waits for the first."""

    def is_stopping():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            paths = Path(f"/proc/{process_id}/task").glob("*/stat")
            states = {path.read_text().rpartition(")")[2].split()[0] for path in paths}
            return not states or not states.isdisjoint("TtZ")

    os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until(is_stopping)
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGCONT)


@functools.cache
def list_sparse_drive_flags():
    """Releases before 0.5.0 have no such flag, and always create sparse drive files."""
    return [flag for flag in ["--sparse-drives"] if flag in run_dcfs("cluster", "up", "--help").stdout]


class Cluster:
    # The clusters of concurrent tests together exceed the machine's memory.
    has_sparse_drives = True
    common_mount_options = ()
    # In most tests, killing a mount simulates a crash of its host, so no successor may start.
    restarts_mounts = False

    def __init__(self, directory, base_port):
        self.directory = directory
        self.base_port = base_port
        self.config = directory / "client.toml"
        self.mount_processes = {}
        self.client_command = [DCFS]
        self.mount_options = []

    def create(self, *arguments, servers=12, drives=1, drive_size="256MiB", check=True):
        shape = ["--servers", servers, "--drives", drives, "--drive-size", drive_size, "--base-port", self.base_port]
        return self.run_cluster_command("up", *shape, *arguments, check=check)

    def run_cluster_command(self, name, *arguments, check=True):
        if name == "up" and self.has_sparse_drives:
            arguments = (*arguments, *list_sparse_drive_flags())
        return run_dcfs("cluster", name, "--dir", self.directory, *arguments, check=check)

    def run_client_command(self, name, *arguments, check=True):
        return run_command(*self.client_command, *name.split(), "--config", self.config, *arguments, check=check)

    def get_servers(self):
        return json.loads((self.directory / "cluster.json").read_text())["servers"]

    def get_status(self):
        return json.loads(self.run_client_command("status", "--json").stdout)

    def list_leaders_first(self):
        """Returns the servers that hold Raft replicas."""
        metadata = self.get_status()["metadata"]
        return list(dict.fromkeys(metadata["leader_servers"] + metadata["replica_servers"]))

    def locate(self, path):
        return json.loads(self.run_client_command("locate", "--json", path).stdout)["stripes"]

    def wait_for_state(self, server_id, *states):
        wait_until(lambda: self.get_status()["servers"][server_id]["state"] in states)

    def wait_until_healthy(self, timeout=120):
        wait_until(lambda: self.get_status()["health"] == "healthy", timeout)

    def signal_server(self, server_id, signal_number):
        for pid in self.get_servers()[server_id]["pids"]:
            os.kill(pid, signal_number)

    def kill_servers(self, *server_ids):
        # The pid of a server that has ended may by now belong to a process of another test.
        servers = [self.get_servers()[server_id] for server_id in server_ids]
        kill_processes(
            [
                pid
                for server in servers
                for pid in server["pids"]
                if read_start_time(pid) == server["process_start_time"]
            ]
        )

    def destroy_servers(self, *server_ids):
        self.kill_servers(*server_ids)
        for server_id in server_ids:
            shutil.rmtree(self.get_servers()[server_id]["directory"])

    def copy_client_config(self, user_id):
        """Returns a client configuration whose credential `user_id` can read."""
        directory = self.directory / f"user-{user_id}"
        directory.mkdir()
        credential = self.directory / "credentials/client.pem"
        shutil.chown(shutil.copy(credential, directory), user_id)
        config = directory / "client.toml"
        config.write_text(self.config.read_text().replace(str(credential), credential.name))
        return config

    def drop_mount_capabilities(self, *names):
        """Starts the later mounts without these capabilities, and with `-o unprivileged`."""
        removals = ",".join(f"-{name}" for name in names)
        self.client_command = ["setpriv", f"--bounding-set={removals}", f"--inh-caps={removals}", *self.client_command]
        self.mount_options.append("unprivileged")

    def mount(self):
        """Returns the mount point of a new client."""
        name = f"mount-{len(self.mount_processes)}"
        mount_point = self.directory / name
        mount_point.mkdir()
        command = [*self.client_command, "mount", "--foreground", "--config", self.config, mount_point]
        command += [f"--options={option}" for option in (*self.common_mount_options, *self.mount_options)]
        if not self.restarts_mounts and self.client_command[-1] == DCFS:
            command.append("--options=norestart")
        with open(self.directory / "logs" / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, stderr=log)
        self.mount_processes[mount_point] = process
        wait_until(lambda: process.poll() is not None or mount_point.is_mount())
        if process.poll() is not None:
            raise CommandError(f"{name} ended with status {process.returncode}")
        return mount_point

    @contextlib.contextmanager
    def pause_mount(self, mount_point):
        self.mount_processes[mount_point].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.mount_processes[mount_point].send_signal(signal.SIGCONT)

    def shut_down(self):
        """Unmounts and stops everything, and returns the text of all logs."""
        for mount_point, process in self.mount_processes.items():
            run_command("fusermount3", "-uz", mount_point, check=False)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
            process.wait()
        if (self.directory / "cluster.json").exists():
            self.run_cluster_command("down")
        logs = sorted(self.directory.glob("logs/*.log"))
        return "".join(f"--- {log.name}\n{log.read_text(errors='replace')}" for log in logs)
