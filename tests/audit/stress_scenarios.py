"""Runs stalls, overload, slow or hung drives, or full directories under cache_workload.py. See journal/audit.md."""

import concurrent.futures
import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import time

from cache_workload import CacheWorker, CacheWorkload
from scenarios import Audit, harness, log, run_scenario
from workload import MIB, RECORD_SIZES, get_content


class SplitCallWorker(CacheWorker):
    steps = ("write_records", "write_files", *["read_largest_records"] * 3)

    def read_largest_records(self):
        self.choose_file_class()
        with self.open_file("/shared", random.choice((os.O_RDONLY, os.O_DIRECT))) as file:
            self.check_records(file, len(RECORD_SIZES) - 1)


class SplitCallWorkload(CacheWorkload):
    worker_class = SplitCallWorker


class StressAudit(Audit):
    workload_class = CacheWorkload

    def set_server_option(self, server_id, key, value):
        path = self.cluster.directory / f"config/server-{server_id}.toml"
        text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {value!r}", path.read_text())
        assert count == 1, f"{path} has no {key}"
        path.write_text(text)

    def create_cluster(self):
        """Each server has three drives, and a data thread for each."""
        super().create_cluster(drives=3, drive_size="384MiB" if self.options.servers > 9 else "1GiB")
        self.cluster.run_cluster_command("down")
        for server_id in range(self.options.servers):
            self.set_server_option(server_id, "data_threads", 3)
        self.cluster.run_cluster_command("up")
        self.wait_until_healthy()

    def set_drive_bandwidth(self, server_ids, bandwidth):
        log(f"drive_bandwidth {bandwidth} on {server_ids}")
        for server_id in server_ids:
            self.set_server_option(server_id, "drive_bandwidth", bandwidth)
        self.signal_servers(server_ids, signal.SIGHUP)

    def stall_processes(self, workload, duration, includes_clients):
        log(f"stall of {'everything' if includes_clients else 'all servers'} for {duration} s")
        pids = [pid for server in self.cluster.get_servers() for pid in server["pids"]]
        if includes_clients:
            pids += [process.pid for process in (*self.cluster.mount_processes.values(), *workload.processes)]
        start = time.time()
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(duration)
        for pid in self.random.sample(pids, len(pids)):
            os.kill(pid, signal.SIGCONT)
        workload.outages.append((start, time.time()))

    def run_stalls(self):
        """No call may fail. Random faults of two domains follow the stalls until `duration` has passed."""
        self.create_cluster()
        with self.run_workload(fragile_clients=()) as workload:
            deadline = time.monotonic() + self.options.duration
            for duration in (2, 4, 8):
                for includes_clients in (False, True):
                    self.stall_processes(workload, duration, includes_clients)
                    time.sleep(4)
            self.wait_until_healthy()
            while time.monotonic() < deadline:
                self.inject_two_faults(workload)

    def run_stalled_split_calls(self):
        """Only large unaligned reads and writes of one file run, while everything stalls for 2 s at a time."""
        self.create_cluster()
        self.workload_class = SplitCallWorkload
        with self.run_workload(fragile_clients=()) as workload:
            deadline = time.monotonic() + self.options.duration
            while time.monotonic() < deadline:
                self.stall_processes(workload, 2, includes_clients=True)
                time.sleep(1)

    def copy_large_file(self, index):
        data = get_content(0, 0, index + 1, 24 * MIB)
        (self.mounts[index % 3] / f"large-{index}").write_bytes(data)
        return (self.mounts[(index + 1) % 3] / f"large-{index}").read_bytes() == data

    def run_slow_drives(self):
        """Two slow servers must not exceed the latency limits. An overload of all drives may, but no call may fail."""
        self.create_cluster()
        with self.run_workload(fragile_clients=()) as workload:
            self.set_drive_bandwidth([domain[0] for domain in self.choose_domains(2)], "128KiB")
            time.sleep(25)
            start = time.time()
            self.set_drive_bandwidth(range(self.options.servers), "2MiB")
            with concurrent.futures.ThreadPoolExecutor(24) as pool:
                self.expect(all(pool.map(self.copy_large_file, range(24))), "the large files are read back")
            self.set_drive_bandwidth(range(self.options.servers), "0")
            workload.outages.append((start, time.time()))
            rebuilt = self.get_status()["rebuild"]["bytes_rebuilt"]
            self.expect(rebuilt == 0, f"slow drives and overload rebuilt {rebuilt} bytes")

    def run_full_directory(self):
        """The file systems that hold the Raft replicas of two leaders are full for 25 s."""
        self.create_cluster()
        self.cluster.run_cluster_command("down")
        disks = [self.cluster.directory / f"disk-{server_id}" for server_id in range(self.options.servers)]
        with contextlib.ExitStack() as stack:
            for server_id, disk in enumerate(disks):
                harness.run_command("mount", "--mkdir", "-t", "tmpfs", "-o", "size=256M", "tmpfs", disk)
                stack.callback(harness.run_command, "umount", "--lazy", disk)
                shutil.copytree(self.cluster.directory / f"server-{server_id}/raft", disk / "server/raft")
                self.set_server_option(server_id, "directory", str(disk / "server"))
            self.cluster.run_cluster_command("up")
            self.wait_until_healthy()
            stack.enter_context(self.run_workload(fragile_clients=()))
            server_ids = self.random.sample(self.get_status()["metadata"]["leader_servers"], 2)
            log(f"full directory on {server_ids}")
            for server_id in server_ids * 250:
                with open(disks[server_id] / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
                    while True:
                        filler.write(bytes(MIB))
                time.sleep(0.05)
            for server_id in server_ids:
                (disks[server_id] / "filler").unlink()
                text = (self.cluster.directory / f"logs/server-{server_id}.log").read_text()
                self.expect("No space left" in text, f"server {server_id} got ENOSPC")
            time.sleep(8)

    def run_hung_drives(self):
        """One drive of each of two leaders hangs for 40 s. It is a loop device whose file system is frozen."""
        self.create_cluster()
        server_ids = self.cluster.list_leaders_first()[:2]
        disks = [self.cluster.directory / f"disk-{server_id}" for server_id in server_ids]
        self.cluster.run_cluster_command("down")
        with contextlib.ExitStack() as stack:
            for server_id, disk in zip(server_ids, disks, strict=True):
                harness.run_command("mkfs.ext4", f"{disk}.image", "2G")
                harness.run_command("mount", "--mkdir", "-o", "loop", f"{disk}.image", disk)
                stack.callback(harness.run_command, "umount", "--lazy", disk)
                drive = self.cluster.get_servers()[server_id]["drives"][0]
                harness.run_command("mv", drive, disk / "drive")
                device = harness.run_command("losetup", "--find", "--show", disk / "drive").stdout.strip()
                stack.callback(harness.run_command, "losetup", "--detach", device)
                os.symlink(device, drive)
            self.cluster.run_cluster_command("up")
            self.wait_until_healthy()
            stack.enter_context(self.run_workload(fragile_clients=()))
            log(f"hung drive on {server_ids}")
            for disk in disks:
                harness.run_command("fsfreeze", "--freeze", disk)
                stack.callback(harness.run_command, "fsfreeze", "--unfreeze", disk)
            time.sleep(40)
            log(self.cluster.run_client_command("status").stdout)
            states = [self.get_status()["servers"][server_id]["state"] for server_id in server_ids]
            self.expect(states == ["up", "up"], f"the servers of the hung drives are {states}")

    def run_checker_test(self):
        """Changes the files without updating the model. Each check must report that."""
        self.create_cluster()
        mount_point = self.cluster.mount()
        workload = CacheWorkload({0: str(mount_point)}, 1, self.options.output_directory / "events.jsonl")
        workload.run_once(str(mount_point), "create_objects")
        workload.start()
        directory = self.cluster.mount() / "audit"
        harness.wait_until((directory / "new/0-8").exists)
        for _ in range(10):
            for name in ("pages", "modelled", "locked", "shared", *(f"new/{n}" for n in os.listdir(directory / "new"))):
                with open(directory / name, "r+b") as file:
                    file.write(bytes(4096) if name in ("pages", "locked") else b"wrong" * 100)
        (directory / "new/0-0").unlink()
        harness.wait_until((directory / "staging-0/copy-target").exists)
        with open(directory / "staging-0/copy-target", "r+b") as file:
            for _ in range(1000):
                os.pwrite(file.fileno(), b"wrong", 12 * MIB)
                time.sleep(0.01)
        workload.stop()
        events = map(json.loads, workload.log_path.read_text().splitlines())
        texts = [event["text"] for event in events if event["category"] == "wrong"]
        prefixes = ("/pages load", "/pages read", "/modelled load", "/modelled read", "/modelled sendfile")
        for prefix in (*prefixes, "/locked", "/new omits", "/new/", "record", "copy"):
            count = sum(text.startswith(prefix) for text in texts)
            self.expect(count > 0, f"{count} reports of {prefix}")


if __name__ == "__main__":
    sys.exit(run_scenario(StressAudit))
