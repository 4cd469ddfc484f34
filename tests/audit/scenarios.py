"""Runs one fault scenario on a local cluster, under the workload of workload.py. See journal/audit.md."""

import argparse
import concurrent.futures
import contextlib
import errno
import itertools
import json
import os
import random
import re
import shutil
import signal
import sys
import time
from pathlib import Path

from workload import MIB, Workload, get_content

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster/support"))
import harness

FRAGILE_CLIENT = 3
STRIDED_WRITER_COUNT = 64
SILENT_FAULTS = ("corrupt_drive", "zero_drive", "roll_back_running_drive")
FAULTS = (*SILENT_FAULTS, "pause", "kill", "wipe", "wipe_running", "delete_drive", "corrupt_all")
FAULTS += ("roll_back", "roll_back_replicas")


def log(text):
    print(f"{time.time():.2f} {text}", flush=True)


class Audit:
    workload_class = Workload

    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.failure_count = 0
        self.random = random.Random(options.seed)

    def expect(self, condition, text):
        self.failure_count += not condition
        log(f"{'ok' if condition else 'FAILED'}: {text}")

    def create_cluster(self, grace_period="10s", drives=2, drive_size="384MiB", shard_count=0):
        racks = ["--racks", self.options.racks] if self.options.racks else []
        arguments = ["--set", f"rebuild.grace_period={grace_period}", "--set", f"metadata.shards={shard_count}", *racks]
        arguments += self.options.cluster_arguments.split()
        self.cluster.create(*arguments, servers=self.options.servers, drives=drives, drive_size=drive_size)

    def get_status(self):
        start = time.monotonic()
        status = self.cluster.get_status()
        if (duration := time.monotonic() - start) > 5:
            self.expect(False, f"status took {duration:.1f} s")
        if status["health"] == "healthy" and any(
            s["state"] == "down" and s["used_raw_bytes"] for s in status["servers"]
        ):
            self.expect(False, f"healthy while a server with pieces is down: {status}")
        return status

    def wait_until_healthy(self):
        start = time.monotonic()
        harness.wait_until(lambda: self.get_status()["health"] == "healthy", 180)
        log(f"healthy after {time.monotonic() - start:.1f} s")

    def wait_for_clean_fsck(self):
        harness.wait_until(lambda: self.cluster.run_client_command("fsck", check=False).returncode == 0, 120)

    def start_servers(self, *server_ids):
        for server_id in server_ids:
            self.cluster.run_cluster_command("start", "--server", server_id)

    def signal_servers(self, server_ids, signal_number):
        for server_id in server_ids:
            self.cluster.signal_server(server_id, signal_number)

    def choose_domains(self, count):
        """Returns the servers of each of `count` live failure domains, mostly those of Raft leaders."""
        servers = self.cluster.get_servers()
        live = [s["id"] for s in self.get_status()["servers"] if s["state"] == "up"]
        preferred = self.cluster.list_leaders_first() if self.random.random() < 0.7 else []
        order = [s for s in preferred + self.random.sample(live, len(live)) if s in live]
        racks = list(dict.fromkeys(servers[s]["rack"] for s in order))[:count]
        return [[s for s in live if servers[s]["rack"] == rack] for rack in racks]

    @contextlib.contextmanager
    def run_workload(self, final_loss_count=2, archive_rate=MIB // 4, fragile_clients=(FRAGILE_CLIENT,)):
        """Afterwards, a new mount reads everything while `final_loss_count` more domains are destroyed."""
        self.mounts = [self.cluster.mount() for _ in range(3)]
        locations = dict(enumerate(map(str, [*self.mounts[:2], self.cluster.config, self.link_fragile_mount()])))
        log_path = self.options.output_directory / "events.jsonl"
        workload = self.workload_class(locations, len(locations), log_path, fragile_clients, archive_rate)
        workload.run_once(locations[0], "create_objects")
        workload.start()
        try:
            time.sleep(8)
            yield workload
            workload.stop()
            self.wait_until_healthy()
            self.wait_for_clean_fsck()
            self.wait_until_healthy()
            self.cluster.destroy_servers(*itertools.chain(*self.choose_domains(final_loss_count)))
            workload.run_once(str(self.cluster.mount()), "check_everything")
        finally:
            workload.stop()
            summary = workload.summarize()
            self.expect(summary["wrong"] + summary["error"] + summary["slow"] == 0, json.dumps(summary))

    def overwrite_blocks(self, path, count):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            for _ in range(count if (size := file.seek(0, os.SEEK_END)) else 0):
                file.seek(self.random.randrange(size) // 4096 * 4096)
                block = file.read(4096)
                file.seek(self.random.randrange(size) // 4096 * 4096)
                file.write(self.random.choice((block, bytes(len(block)), self.random.randbytes(1))))

    def take_snapshot(self, server_id):
        directory = self.cluster.get_servers()[server_id]["directory"]
        shutil.rmtree(f"{directory}.old", ignore_errors=True)
        harness.run_command("cp", "-a", "--sparse=always", directory, f"{directory}.old")

    def begin_fault(self, fault, server_id):
        server = self.cluster.get_servers()[server_id]
        directory, drive = Path(server["directory"]), Path(self.random.choice(server["drives"]))
        old_directory = Path(f"{directory}.old")
        if fault in ("kill", "wipe", "roll_back", "roll_back_replicas", "corrupt_all"):
            self.cluster.kill_servers(server_id)
        if fault == "pause":
            self.cluster.signal_server(server_id, signal.SIGSTOP)
        elif fault == "corrupt_drive":
            self.overwrite_blocks(drive, 3000)
        elif fault == "corrupt_all":
            for path in directory.rglob("*"):
                if path.is_file() and path.suffix != ".toml":
                    self.overwrite_blocks(path, 2)
        elif fault == "delete_drive":
            drive.unlink()
        elif fault == "zero_drive":
            size = drive.stat().st_size
            os.truncate(drive, self.random.choice((0, MIB, size // 8)))
            os.truncate(drive, size)
        elif fault == "roll_back_running_drive":
            self.cluster.signal_server(server_id, signal.SIGSTOP)
            harness.run_command("cp", "--sparse=always", old_directory / drive.name, drive)
            self.cluster.signal_server(server_id, signal.SIGCONT)
        elif fault in ("wipe", "wipe_running"):
            shutil.rmtree(directory, ignore_errors=True)
        elif fault in ("roll_back", "roll_back_replicas"):
            for path in server["drives"] if fault == "roll_back_replicas" else []:
                Path(path).rename(old_directory / Path(path).name)
            shutil.rmtree(directory)
            old_directory.rename(directory)

    def end_fault(self, fault, server_id):
        if fault == "pause":
            self.cluster.signal_server(server_id, signal.SIGCONT)
        elif fault not in SILENT_FAULTS:
            self.cluster.kill_servers(server_id)
            self.start_servers(server_id)

    def fail_fragile_client(self):
        mount_point = self.mounts[-1]
        process = self.cluster.mount_processes[mount_point]
        if self.random.random() < 0.6:
            log("pause of a mount")
            process.send_signal(signal.SIGSTOP)
            time.sleep(self.random.uniform(1, 8))
            process.send_signal(signal.SIGCONT)
            return
        log("crash of a mount")
        process.kill()
        process.wait()
        # The workers reach the mount through a symbolic link, so that they never see the empty mount point.
        self.mounts[-1] = self.cluster.mount()
        self.link_fragile_mount()
        time.sleep(4)

    def link_fragile_mount(self):
        link = self.cluster.directory / "fragile-mount"
        link.with_suffix(".new").symlink_to(self.mounts[-1])
        link.with_suffix(".new").rename(link)
        return link

    def inject_two_faults(self, workload):
        plan = [(self.random.choice(FAULTS), domain) for domain in self.choose_domains(2)]
        steps = [(fault, server_id) for fault, domain in plan for server_id in domain]
        for server_id in (server_id for fault, server_id in steps if fault.startswith("roll_back")):
            self.cluster.signal_server(server_id, signal.SIGSTOP)
            self.take_snapshot(server_id)
            self.cluster.signal_server(server_id, signal.SIGCONT)
            time.sleep(3)
            self.wait_until_healthy()
        log(plan)
        for step in steps:
            self.begin_fault(*step)
        time.sleep(self.random.choice((0, 1, 3, 6, 14)))
        if self.random.random() < 0.2:
            log("crash of all servers")
            start = time.time()
            self.cluster.kill_servers(*range(self.options.servers))
            self.cluster.run_cluster_command("up")
            workload.outages.append((start, time.time()))
        else:
            log("end of the faults")
            for step in steps:
                self.end_fault(*step)
        time.sleep(3)
        self.wait_until_healthy()
        if any(fault in (*SILENT_FAULTS, "corrupt_all") for fault, _ in plan):
            self.wait_for_clean_fsck()
            self.wait_until_healthy()

    def run_random_faults(self):
        self.create_cluster(drive_size="384MiB" if self.options.servers > 9 else "1536MiB")
        with self.run_workload() as workload:
            deadline = time.monotonic() + self.options.duration
            while time.monotonic() < deadline:
                self.inject_two_faults(workload)
                if self.random.random() < 0.4:
                    self.fail_fragile_client()

    def run_mount_takeovers(self):
        """Upgrades the mounts whose calls must not fail, and kills the process of the other one."""
        self.cluster.restarts_mounts = True
        self.create_cluster()
        with self.run_workload():
            log_path = self.cluster.directory / "logs" / f"{self.mounts[-1].name}.log"
            deadline = time.monotonic() + self.options.duration
            while time.monotonic() < deadline:
                log("crash of a mount")
                process_ids = re.findall(r"process (\d+) has (?:mounted|restarted)", log_path.read_text())
                harness.kill_processes([int(process_ids[-1])])
                for mount_point in 2 * self.mounts:
                    time.sleep(1.1)
                    result = harness.run_dcfs("mount", "--upgrade", mount_point, check=False)
                    self.expect(result.returncode == 0, f"upgrade of {mount_point.name} {result.stderr}")

    def run_flapping(self):
        self.create_cluster(grace_period="60s")
        with self.run_workload(archive_rate=MIB // 8):
            [paused] = self.choose_domains(1)
            self.signal_servers(paused, signal.SIGSTOP)
            time.sleep(40)
            self.signal_servers(paused, signal.SIGCONT)
            time.sleep(2)
            self.wait_until_healthy()
            rebuilt = self.get_status()["rebuild"]["bytes_rebuilt"]
            self.expect(rebuilt == 0, f"a pause of 40 s rebuilt {rebuilt} bytes")
            self.cluster.run_client_command("config set", "rebuild.grace_period", "3s")
            flapping = list(itertools.chain(*self.choose_domains(2)))
            before = self.get_status()["servers"]
            for _ in range(20):
                fault = self.random.choice(("pause", "kill"))
                for server_id in flapping:
                    self.begin_fault(fault, server_id)
                time.sleep(self.random.choice((0.5, 2.5, 4, 7)))
                for server_id in flapping:
                    self.end_fault(fault, server_id)
                time.sleep(self.random.choice((1, 3)))
            self.wait_until_healthy()
            after = self.get_status()
            moved = after["rebuild"]["bytes_rebuilt"] - rebuilt
            held = sum(before[server_id]["used_raw_bytes"] for server_id in flapping)
            self.expect(moved <= held, f"20 flaps rebuilt {moved} bytes of {held}")

    def run_idle_flapping(self):
        """Without writes, the bytes that move can be compared with those that the flapping servers held."""
        self.create_cluster(grace_period="2s", drives=1)
        writer = self.cluster.mount()
        files = {f"file-{index}": get_content(0, 0, index, 8 * MIB) for index in range(1, 41)}
        for name, data in files.items():
            (writer / name).write_bytes(data)
        time.sleep(2)
        flapping = list(itertools.chain(*self.choose_domains(1 + self.options.seed % 2)))
        held = sum(self.get_status()["servers"][server_id]["used_raw_bytes"] for server_id in flapping)
        for _ in range(20):
            fault = self.random.choice(("pause", "kill"))
            for server_id in flapping:
                self.begin_fault(fault, server_id)
            time.sleep(self.random.choice((1, 2.3, 3, 5)))
            for server_id in flapping:
                self.end_fault(fault, server_id)
            time.sleep(self.random.choice((0.5, 2, 8)))
        self.wait_until_healthy()
        status = self.get_status()
        moved = status["rebuild"]["bytes_rebuilt"], sum(server["rebuild_write_bytes"] for server in status["servers"])
        self.expect(max(moved) <= held, f"{flapping} held {held} bytes; rebuilt and written: {moved}")
        self.check_files(self.cluster.mount(), files)

    def run_operations(self):
        self.create_cluster()
        with self.run_workload(final_loss_count=3):
            log("add, and restart in turn")
            self.cluster.run_cluster_command("add", "--servers", 3)
            self.wait_until_healthy()
            self.cluster.run_cluster_command("restart")
            [[drained], [lost]] = self.choose_domains(2)
            log(f"drain {drained} and destroy {lost}")
            self.cluster.run_client_command("drain", "--server", drained, "--no-wait")
            self.cluster.destroy_servers(lost)
            self.cluster.run_client_command("drain", "--server", drained)
            self.cluster.run_client_command("remove", "--server", drained)
            self.wait_until_healthy()
            log("change to 8+3")
            self.cluster.run_client_command("config set", "layout.parity_pieces", 3)
            time.sleep(5)
            harness.wait_until(lambda: "+2" not in self.cluster.run_client_command("status").stdout, 180)

    def run_successive_losses(self):
        self.create_cluster(grace_period="3s", drive_size="1GiB")
        with self.run_workload(archive_rate=MIB // 8):
            for remaining in range(self.options.servers, 5, -2):
                lost = list(itertools.chain(*self.choose_domains(min(2, remaining - 5))))
                log(f"destroy {lost} of {remaining}")
                self.cluster.destroy_servers(*lost)
                for server_id in lost:
                    self.cluster.wait_for_state(server_id, "out")
                self.wait_until_healthy()

    def run_metadata_recovery(self):
        """Only the leaders keep their replicas. Calls may fail meanwhile, but nothing that was synced may be lost."""
        self.create_cluster()
        backup = self.cluster.directory / "backup"
        with self.run_workload(fragile_clients=range(FRAGILE_CLIENT + 1)):
            for command in (["metadata recover-quorum"], ["metadata restore", backup]):
                self.cluster.run_client_command("metadata backup", backup)
                time.sleep(5)
                survivors = self.get_status()["metadata"]["leader_servers"]
                others = [server for server in self.cluster.get_servers() if server["id"] not in survivors]
                self.cluster.kill_servers(*(server["id"] for server in others))
                for path in (path for server in others for path in Path(server["directory"]).iterdir()):
                    if path.is_dir():
                        shutil.rmtree(path)
                log(f"only {survivors} keep their Raft replicas")
                self.start_servers(*(server["id"] for server in others))
                log(self.cluster.run_client_command(*command).stdout)
                time.sleep(10)
                self.wait_until_healthy()
                self.wait_for_clean_fsck()

    def fill_cluster(self, mount_point, writer):
        """Returns the size of each file that was written until ENOSPC."""
        sizes = {}
        for index in itertools.count(1):
            data = get_content(writer, 0, index, (3, 11)[index % 2] * MIB + index)
            descriptor = os.open(mount_point / f"{writer}-{index}", os.O_WRONLY | os.O_CREAT)
            size = 0
            try:
                while size < len(data):
                    size += os.write(descriptor, data[size : size + MIB])
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
            os.close(descriptor)
            sizes[f"{writer}-{index}"] = data[:size]
            if size < len(data):
                return sizes

    def check_files(self, mount_point, files):
        wrong = [name for name, data in files.items() if (mount_point / name).read_bytes() != data]
        self.expect(not wrong, f"{len(files)} files, wrong: {wrong}")

    def run_full_cluster(self):
        self.create_cluster(grace_period="3s", drives=1, drive_size="64MiB")
        mounts = [self.cluster.mount() for _ in range(4)]
        files = {}
        for first_writer in (0, 8, 16):
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                for written in pool.map(self.fill_cluster, mounts * 2, range(first_writer, first_writer + 8)):
                    files.update(written)
            usable = sum(map(len, files.values())) / (self.options.servers * 64 * MIB)
            self.expect(usable >= 0.5 or first_writer > 0 or self.options.servers < 12, f"usable share {usable:.3f}")
            if first_writer < 16:
                [lost] = self.choose_domains(1)
                self.cluster.destroy_servers(*lost)
                self.cluster.wait_for_state(lost[0], "out")
                self.wait_until_healthy()
            self.check_files(self.cluster.mount(), files)
            for name in list(files)[::2]:
                (mounts[0] / name).unlink()
                del files[name]
        for name in files:
            (mounts[1] / name).unlink()
        harness.wait_until(lambda: self.get_status()["stripes"]["total"] == 0)
        log(self.get_status()["capacity"])

    def read_or_fail(self, path):
        start = time.monotonic()
        try:
            return path.read_bytes(), time.monotonic() - start
        except OSError as error:
            return error.errno, time.monotonic() - start

    def run_three_losses(self):
        self.create_cluster(drives=1, shard_count=1)
        writer = self.cluster.mount()
        sizes = (1, 4096, 20_000, 300_000, 3 * MIB, 9 * MIB)
        files = {f"file-{index}": get_content(0, 0, index, sizes[index % 6]) for index in range(1, 121)}
        for name, data in files.items():
            (writer / name).write_bytes(data)
        for fault in ("pause", "kill", "wipe"):
            holders = {n: [{p["server"] for p in s["pieces"]} for s in self.cluster.locate(f"/{n}")] for n in files}
            replicas = set(self.get_status()["metadata"]["replica_servers"])
            widest = max(itertools.chain(*holders.values()), key=len)
            lost = {*self.random.choice([c for c in itertools.combinations(widest, 3) if len(replicas & {*c}) < 3])}
            affected = {name for name in files if any(lost <= stripe for stripe in holders[name])}
            log(f"{fault} {lost}: {len(affected)} affected files")
            reader = self.cluster.mount()
            self.signal_servers(lost, signal.SIGSTOP)
            for server_id in lost:
                self.begin_fault(fault, server_id)
            with concurrent.futures.ThreadPoolExecutor(len(files)) as pool:
                results = dict(zip(files, pool.map(self.read_or_fail, (reader / name for name in files)), strict=True))
            failed = {name for name, (result, _) in results.items() if result != files[name]}
            self.expect(all(results[name][0] == errno.EIO for name in failed), f"{len(failed)} files fail with EIO")
            self.expect(failed <= affected, f"unaffected files that fail: {failed - affected}")
            longest = max(duration for _, duration in results.values())
            self.expect(longest < 30, f"the longest read took {longest:.1f} s")
            (writer / "new").write_bytes(files["file-5"])
            self.expect((reader / "new").read_bytes() == files["file-5"], "a new file is written")
            (writer / "new").unlink()
            time.sleep(12)
            self.expect(self.get_status()["health"] == "unavailable", "the health is unavailable")
            result = self.cluster.run_client_command("fsck", "--json", check=False)
            named = {name for name in files if f'/{name}"' in result.stdout}
            self.expect(affected <= named, f"fsck names {len(named)} files, and omits {affected - named}")
            if fault == "wipe":
                for name in affected:
                    (writer / name).unlink()
                    del files[name]
            else:
                self.end_fault(fault, lost.pop())
            self.check_files(reader, files)
            for server_id in lost:
                self.end_fault(fault, server_id)
            time.sleep(3)
            self.wait_until_healthy()
            self.wait_for_clean_fsck()

    def run_outdated_majority(self):
        """Three of five servers return outdated while `seed % 3` others are away. Reads must be right or fail."""
        self.create_cluster(drives=1)
        writer, reader = self.cluster.mount(), self.cluster.mount()
        files = {f"file-{index}": get_content(0, 0, index, 100_000 * index) for index in range(1, 11)}
        for name in list(files)[::2]:
            (writer / name).write_bytes(b"outdated")
        outdated = self.cluster.list_leaders_first()[:3]
        faults = self.random.choices(("roll_back", "wipe"), (2, 1), k=3)
        self.cluster.run_cluster_command("down")
        for server_id in outdated:
            self.take_snapshot(server_id)
        self.cluster.run_cluster_command("up")
        for name, data in files.items():
            (writer / name).write_bytes(data)
        time.sleep(3)
        others = [server_id for server_id in range(self.options.servers) if server_id not in outdated]
        away = others[: self.options.seed % 3]
        log(f"{faults} on {outdated}, while {away} are away")
        self.cluster.kill_servers(*outdated, *away)
        for fault, server_id in zip(faults, outdated, strict=True):
            self.begin_fault(fault, server_id)
        for started in (outdated, away):
            self.start_servers(*started)
            with concurrent.futures.ThreadPoolExecutor(len(files)) as pool:
                results = [result for result, _ in pool.map(self.read_or_fail, (reader / name for name in files))]
            outcomes = ["right" if r == data else repr(r)[:12] for r, data in zip(results, files.values(), strict=True)]
            self.expect(set(outcomes) <= {"right", str(errno.EIO)}, outcomes)

    def write_strided_records(self, path, writer, record_size, acknowledged):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        for index in range(writer, len(acknowledged), STRIDED_WRITER_COUNT):
            assert os.pwrite(descriptor, get_content(0, 0, index + 1, record_size), index * record_size) == record_size
            acknowledged[index] = True
            other = self.random.randrange(max(0, index - 2 * STRIDED_WRITER_COUNT), index + 1)
            if acknowledged[other] and writer % 4 == 0:
                data = os.pread(descriptor, record_size, other * record_size)
                assert data == get_content(0, 0, other + 1, record_size), f"record {other} of {path} is wrong"
        os.close(descriptor)

    def run_many_writers(self):
        """Writers on five mounts extend one file with interleaved records, while two leaders fail."""
        self.create_cluster()
        mounts = [self.cluster.mount() for _ in range(5)]
        for record_size, record_count in ((1, 4000), (1000, 6000), (47008, 4000), (MIB + 1, 300)) * 2:
            acknowledged = [False] * record_count
            fault = self.random.choice(("pause", "kill", "wipe"))
            victims = list(itertools.chain(*self.choose_domains(2)))
            with concurrent.futures.ThreadPoolExecutor(STRIDED_WRITER_COUNT) as pool:
                results = [
                    pool.submit(
                        self.write_strided_records, mounts[writer % 5] / "file", writer, record_size, acknowledged
                    )
                    for writer in range(STRIDED_WRITER_COUNT)
                ]
                while sum(acknowledged) < record_count / 3 and not all(result.done() for result in results):
                    time.sleep(0.01)
                for server_id in victims:
                    self.begin_fault(fault, server_id)
            for result in results:
                result.result()
            log(f"{fault} {victims} with records of {record_size} bytes")
            expected = b"".join(get_content(0, 0, index + 1, record_size) for index in range(record_count))
            self.check_files(mounts[0], {"file": expected})
            for server_id in victims:
                self.end_fault(fault, server_id)
            time.sleep(3)
            self.wait_until_healthy()
            self.check_files(mounts[1], {"file": expected})
            (mounts[2] / "file").unlink()

    def run_losses_while_filling(self):
        self.create_cluster(grace_period="3s", drives=1, drive_size="64MiB")
        mounts = [self.cluster.mount() for _ in range(4)]
        lost = list(itertools.chain(*self.choose_domains(2)))
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            results = pool.map(self.fill_cluster, mounts * 2, range(8))
            threshold = self.random.uniform(0.3, 0.5) * self.options.servers * 64 * MIB
            harness.wait_until(lambda: sum(path.stat().st_size for path in mounts[0].iterdir()) > threshold)
            self.cluster.destroy_servers(*lost)
        files = {name: data for written in results for name, data in written.items()}
        self.cluster.wait_for_state(lost[0], "out")
        self.wait_until_healthy()
        log(self.get_status()["capacity"])
        self.cluster.destroy_servers(*itertools.chain(*self.choose_domains(2)))
        self.check_files(self.cluster.mount(), files)

    def run_long_outage(self):
        """Calls may fail while all servers are away, but nothing that was synced may be lost."""
        self.create_cluster()
        with self.run_workload(fragile_clients=range(FRAGILE_CLIENT + 1)):
            for fault, duration in (("kill", 28), ("pause", 28), ("kill", 70)):
                for server_id in range(self.options.servers):
                    self.begin_fault(fault, server_id)
                time.sleep(duration)
                for server_id in self.random.sample(range(self.options.servers), self.options.servers):
                    self.end_fault(fault, server_id)
                    time.sleep(0.5)
                self.wait_until_healthy()
                time.sleep(5)


def run_scenario(audit_class):
    scenarios = [
        name.removeprefix("run_") for name in vars(audit_class) if name.startswith("run_") and name != "run_workload"
    ]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--output-directory", type=Path, required=True, help="for the events and the logs")
    parser.add_argument("--cluster-directory", type=Path, required=True, help="a new directory, which is deleted")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--servers", type=int, default=14)
    parser.add_argument("--racks", type=int, default=0)
    parser.add_argument("--duration", type=float, default=300, help="of random_faults and mount_takeovers, in seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cluster-arguments", default="", help="further flags of `dcfs cluster up`")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    options.cluster_directory.mkdir(parents=True)
    sys.path.append(str(harness.PACKAGE_PATH))
    cluster = harness.Cluster(options.cluster_directory, options.base_port)
    audit = audit_class(cluster, options)
    try:
        getattr(audit, f"run_{options.scenario}")()
    finally:
        (options.output_directory / "status.json").write_text(
            cluster.run_client_command("status", "--json", check=False).stdout
        )
        shutil.copytree(cluster.directory / "logs", options.output_directory / "logs", dirs_exist_ok=True)
        cluster.shut_down()
        shutil.rmtree(cluster.directory, ignore_errors=True)
    log(f"{audit.failure_count} failures")
    return audit.failure_count > 0


if __name__ == "__main__":
    sys.exit(run_scenario(Audit))
