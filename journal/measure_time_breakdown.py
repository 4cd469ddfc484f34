#!/usr/bin/python3
"""Usage: measure_time_breakdown.py DCFS [FLAG...]

Runs `DCFS bench ride-through FLAG...` with throttled drives, and prints the figures of time-breakdown.md.
It samples the servers' drive counters through `dcfs monitor`, their threads through /proc, and all cores with perf.
It needs root and perf. The environment variable MONITOR_PORT replaces port 9470.
"""

import bisect
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import correlation, fmean
from typing import Any

SCRAPE_SECONDS = 0.25
# The mean age of a drive counter when it is scraped: half a heartbeat interval and half of SCRAPE_SECONDS.
COUNTER_AGE_SECONDS = 0.375
MAX_COUNTER_DELAY_SECONDS = 2
PERF_HERTZ = 29
# Drive bytes for each lost byte at 8+2. Clay reads half of nine pieces, and Reed-Solomon eight pieces. Both write one.
CLAY_BYTES, REED_SOLOMON_BYTES = 5.5, 9
WRITE_AMPLIFICATION = 1.25
REBUILD_WRITES = ("written urgent_rebuild", "written gentle_rebuild")
REBUILD_TRAFFIC = (*REBUILD_WRITES, "read urgent_rebuild", "read gentle_rebuild")
CLIENT_WRITES = ("written client_write",)
ALL_TRAFFIC = ("all",)
DRIVE_PATTERN = re.compile(r'^dcfs_server_(read|written)_bytes_total\{class="(\w+)",server="(\d+)"\} (\S+)', re.M)
BUCKET_PATTERN = re.compile(r'^dcfs_\w+_latency_seconds_bucket\{operation="(\w+)",le="([^"]+)"\} (\S+)', re.M)


@dataclass
class Recording:
    """All times are of the monotonic clock. A counter's key is a name and a server id, or an operation and a bound."""

    times: list[float] = field(default_factory=list)
    counters: list[dict[tuple[str, float], float]] = field(default_factory=list)
    messages: dict[str, float] = field(default_factory=dict)
    server_ids: dict[int, int] = field(default_factory=dict)  # By pid.
    profile: list[tuple[float, int, str]] = field(default_factory=list)  # Time, pid and activity.

    def find_message_time(self, pattern: str) -> float:
        return next(moment for message, moment in self.messages.items() if re.search(pattern, message))

    def get_value(self, names: Iterable[str], key: float, moment: float) -> float:
        """Interpolates the sum of the counters `names` at `moment`."""
        index = min(max(bisect.bisect(self.times, moment), 1), len(self.times) - 1)
        fraction = min(max((moment - self.times[index - 1]) / (self.times[index] - self.times[index - 1]), 0), 1)
        before, after = self.counters[index - 1 : index + 1]
        return sum((1 - fraction) * before.get((name, key), 0) + fraction * after.get((name, key), 0) for name in names)

    def get_increase(self, names: Sequence[str], key: float, begin: float, end: float) -> float:
        return self.get_value(names, key, end) - self.get_value(names, key, begin)

    def find_activity(self, names: Sequence[str], server: int, begin: float, end: float) -> tuple[float, float] | None:
        """Returns the middles of the first and the last sampling interval in which the counters `names` rose."""
        totals = [sum(counters.get((name, server), 0) for name in names) for counters in self.counters]
        moments = [
            min(max((self.times[index - 1] + self.times[index]) / 2, begin), end)
            for index in range(1, len(totals))
            if begin < self.times[index] <= end + MAX_COUNTER_DELAY_SECONDS and totals[index] > totals[index - 1]
        ]
        return (moments[0], moments[-1]) if moments else None


def sample_counters(recording: Recording, port: str, stopped: threading.Event) -> None:
    schedstat_paths = {
        server: [
            path.with_name("schedstat")
            for path in Path(f"/proc/{pid}/task").glob("*/comm")
            if path.read_text().startswith("dcfs-data")
        ]
        for pid, server in recording.server_ids.items()
    }
    previous_text = ""
    while not stopped.wait(SCRAPE_SECONDS):
        moment = time.monotonic()
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5) as response:
                text = response.read().decode()
        except OSError:
            continue
        if text == previous_text or "dcfs_manager_up 0" in text:
            continue
        previous_text = text
        counters: dict[tuple[str, float], float] = defaultdict(float)
        for direction, traffic_class, server, value in DRIVE_PATTERN.findall(text):
            counters[f"{direction} {traffic_class}", int(server)] = float(value)
            counters["all", int(server)] += float(value)
        for operation, bound, value in BUCKET_PATTERN.findall(text):
            counters[operation, float(bound)] += float(value)
        for server, paths in schedstat_paths.items():
            with suppress(OSError):
                counters["run_queue", server] = fmean(int(path.read_text().split()[1]) for path in paths) / 1e9
        counters["steal", 0] = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
        # A new leader of the manager lacks the drive counters of servers that have not sent it a heartbeat yet.
        if recording.counters:
            for key, previous_value in recording.counters[-1].items():
                if key[0].startswith(("read ", "written ", "all")):
                    counters[key] = max(counters[key], previous_value)
        recording.counters.append(counters)
        recording.times.append(moment - COUNTER_AGE_SECONDS)


def load_profile(path: Path) -> list[tuple[float, int, str]]:
    command = ["perf", "script", "--input", str(path), "--fields", "pid,time,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    profile = []
    for record in text.split("\n\n"):
        if (header := re.match(r"\s*(\d+)\s+([\d.]+):", record)) and header[1] != "0":
            activity = "send" if re.search("tcp_sendmsg|tcp_recvmsg|sock_(send|recv)msg", record) else "compute"
            profile.append((float(header[2]), int(header[1]), activity))
    return profile


def run_job(dcfs: str, flags: list[str], directory: Path) -> tuple[Recording, Any]:
    recording = Recording()
    port = os.environ.get("MONITOR_PORT", "9470")
    command = [dcfs, "bench", "ride-through", "--json", "--dir", str(directory), *flags]
    with (directory / "report.json").open("w") as report_file, ExitStack() as samplers:
        job = subprocess.Popen(command, stdout=report_file, stderr=subprocess.PIPE, text=True)
        signal.signal(signal.SIGTERM, lambda *_: job.terminate())
        recording.messages["start"] = time.monotonic()

        def start_sampler(*arguments: str) -> None:
            process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            samplers.enter_context(process)
            samplers.callback(process.terminate)

        for line in job.stderr or ():
            recording.messages[line] = time.monotonic()
            print(line, end="", file=sys.stderr)
            if "The cluster accepts writes" in line:
                (description,) = directory.glob("*/cluster.json")
                config = str(description.with_name("client.toml"))
                servers = json.loads(description.read_text())["servers"]
                recording.server_ids = {server["pids"][0]: server["id"] for server in servers}
                start_sampler(dcfs, "monitor", "--config", config, "--listen", f"127.0.0.1:{port}")
                perf_flags = f"-a -g -N -B -e cpu-clock -F {PERF_HERTZ} -k monotonic --kernel-callchains".split()
                start_sampler("perf", "record", *perf_flags, "--output", str(directory / "perf.data"))
                stopped = threading.Event()
                thread = threading.Thread(target=sample_counters, args=(recording, port, stopped))
                thread.start()
                samplers.callback(thread.join)
                samplers.callback(stopped.set)
            elif "Redundancy is restored" in line:
                events = subprocess.run([dcfs, "events", "--config", config], capture_output=True, text=True).stdout
                for event in events.splitlines():
                    age = time.time() - datetime.fromisoformat(event[:23]).timestamp()
                    recording.messages[event] = time.monotonic() - age
                time.sleep(1)
                samplers.close()
        if job.wait() != 0:
            sys.exit(f"the benchmark exited with status {job.returncode}")
    recording.messages["exit"] = time.monotonic()
    recording.profile = load_profile(directory / "perf.data")
    return recording, json.loads((directory / "report.json").read_text())


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1]


def join_numbers(values: Iterable[float], precision: int = 0) -> str:
    return "/".join(f"{value:.{precision}f}" for value in values)


class Analysis:
    def __init__(self, recording: Recording, report: Any) -> None:
        self.recording = recording
        self.report = report
        self.survivors = [server for server in range(report["servers"]) if server not in report["lost_servers"]]
        self.bandwidth: float = report["drive_bandwidth"] * report["drives_per_server"]
        self.loss_time = recording.find_message_time("goes silent|is killed")

    def get_interval(self, phase: str) -> tuple[float, float]:
        entry = self.report["phases"][phase]
        return self.loss_time + entry["begin_seconds"], self.loss_time + entry["end_seconds"]

    def get_drive_percent(self, names: Sequence[str], servers: Iterable[int], begin: float, end: float) -> float:
        byte_count = fmean(self.recording.get_increase(names, server, begin, end) for server in servers)
        return 100 * byte_count / self.bandwidth / (end - begin) if end > begin else math.nan

    def count_profile_samples(self, begin: float, end: float) -> Counter[str]:
        """Counts the servers' samples by activity, and those of all other processes as `other`."""
        return Counter(
            activity if pid in self.recording.server_ids else "other"
            for moment, pid, activity in self.recording.profile
            if begin <= moment < end
        )

    def print_phase(self, label: str, names: Sequence[str], begin: float, end: float) -> None:
        recording = self.recording
        spans = {
            server: span for server in self.survivors if (span := recording.find_activity(names, server, begin, end))
        }
        finish_times = [get_quantile((span[1] for span in spans.values()), quantile) for quantile in (0.5, 0.9, 1)]
        cutoff = finish_times[1]
        seconds = cutoff - begin
        counts = self.count_profile_samples(begin, cutoff)
        cores = [counts[activity] / PERF_HERTZ / seconds for activity in ("compute", "send", "other")]
        run_queue = fmean(recording.get_increase(["run_queue"], server, begin, cutoff) for server in spans) / seconds
        thread_shares = [cores[0] / len(self.survivors), cores[1] / len(self.survivors), run_queue]

        # The idle time of a server's drives: before its first byte of the phase, in between, and after its last.
        idle_seconds = [0.0, 0.0, 0.0]
        for server in self.survivors:
            bounds = [begin, *(min(moment, cutoff) for moment in spans.get(server, (begin, begin))), cutoff]
            for index in range(3):
                busy_seconds = recording.get_increase(ALL_TRAFFIC, server, *bounds[index : index + 2]) / self.bandwidth
                idle_seconds[index] += (bounds[index + 1] - bounds[index] - busy_seconds) / len(self.survivors)

        work = {server: recording.get_increase(names, server, begin - 1, end + 1) for server in spans}
        last_servers = sorted(spans, key=lambda server: spans[server][1])[-math.ceil(len(spans) / 10) :]
        mean_work = fmean(work.values())
        relative_work = [fmean(work[server] for server in last_servers) / mean_work, max(work.values()) / mean_work]
        drive_percents = [self.get_drive_percent([*key], self.survivors, begin, cutoff) for key in (ALL_TRAFFIC, names)]
        last_percents = [
            self.get_drive_percent(ALL_TRAFFIC, last_servers, *interval)
            for interval in ((begin, cutoff), (cutoff, end))
        ]
        busiest_percent = max(self.get_drive_percent(ALL_TRAFFIC, [server], begin, end) for server in spans)
        columns = [
            f"{label} {end - begin:.1f} n{len(spans)}",
            join_numbers((moment - begin for moment in finish_times), 1),
            join_numbers((100 * share for share in thread_shares), 1),
            join_numbers([sum(cores[:2]), cores[2]], 1),
            join_numbers(relative_work, 2),
        ]
        if label != "fill":  # --load-speedup changes the throttles.
            columns += [
                join_numbers(drive_percents),
                join_numbers(100 * idle / seconds for idle in idle_seconds),
                join_numbers([*last_percents, busiest_percent]),
            ]
        print("|".join(columns))

    def print_rebuild(self) -> None:
        """Prints the rebuild by tenths of its time, and how a worker's finish time depends on its bytes."""
        recording = self.recording
        begin, end = self.get_interval("rebuild")
        bounds = [begin + (end - begin) * index / 10 for index in range(11)]
        tenths = list(zip(bounds, bounds[1:], strict=False))
        spans = {server: recording.find_activity(REBUILD_WRITES, server, begin, end) for server in self.survivors}
        finish_times = {server: span[1] for server, span in spans.items() if span}
        for label, names in (("disk", ALL_TRAFFIC), ("rebuild", REBUILD_TRAFFIC)):
            print(label, join_numbers(self.get_drive_percent(names, self.survivors, *tenth) for tenth in tenths))
        percents = [
            [self.get_drive_percent(ALL_TRAFFIC, [server], *tenth) for server in self.survivors] for tenth in tenths
        ]
        print("drives>90%", join_numbers(sum(percent > 90 for percent in row) for row in percents))
        print("workers", join_numbers(sum(moment > start for moment in finish_times.values()) for start, _ in tenths))
        work = [recording.get_increase(REBUILD_WRITES, server, begin - 1, end + 2) / 2**20 for server in finish_times]
        print(
            f"worker MiB min/p50/max {join_numbers([min(work), get_quantile(work, 0.5), max(work)])}",
            f"r(finish) {correlation(work, list(finish_times.values())):.2f}",
        )

    def print_busiest_drives(self) -> None:
        """Prints the drive time by class, of all survivors and of the two busiest in the rebuild's last fifth."""
        begin, end = self.get_interval("rebuild")
        tail = end - (end - begin) / 5, end
        ranking = sorted(self.survivors, key=lambda server: -self.get_drive_percent(ALL_TRAFFIC, [server], *tail))
        classes = (REBUILD_TRAFFIC, ("read client_read",), ("read read_ahead",), CLIENT_WRITES)
        print("disk % rebuild/read/restore/save: whole, last fifth")
        for label, servers in (("mean", self.survivors), *((f"#{server}", [server]) for server in ranking[:2])):
            rows = [
                join_numbers(self.get_drive_percent(names, servers, *interval) for names in classes)
                for interval in ((begin, end), tail)
            ]
            print(label, *rows)

    def format_latency_bounds(self, operation: str) -> str:
        """Returns the upper bounds, in ms, of the histogram buckets of p50 and p99 from the loss on."""
        bounds = sorted(bound for name, bound in self.recording.counters[-1] if name == operation)
        end = self.recording.times[-1]
        counts = [self.recording.get_increase([operation], bound, self.loss_time, end) for bound in bounds]
        if not counts or counts[-1] <= 0 or counts != sorted(counts):
            return f"{operation} unknown"  # The histograms restart with a new leader of the manager.
        indexes = [bisect.bisect_left(counts, quantile * counts[-1]) for quantile in (0.5, 0.99)]
        return f"{operation} " + "/".join(f"{1000 * bounds[index]:g}" for index in indexes)

    def print_report(self) -> None:
        recording, report = self.recording, self.report
        find_time = recording.find_message_time
        missed = [f"{entry['name']} {entry['value']:.2f}" for entry in report["conditions"] if not entry["met"]]
        begin, end = self.get_interval("healthy")[0], self.get_interval("rebuild")[1]
        print(
            f"{report['servers']}x{report['drives_per_server']} valid {report['valid']} {missed}",
            f"startup {find_time('accepts writes') - find_time('^start'):.0f}",
            f"total {find_time('^exit') - find_time('^start'):.0f}",
            f"stolen cores {recording.get_increase(['steal'], 0, begin, end) / (end - begin):.1f}",
        )
        down_time = find_time(rf"server {report['lost_servers'][0]}\b.*\bdown")
        spare_bandwidth = self.bandwidth * report["servers"] * (1 - report["read_load"])
        print(
            f"exposure {report['exposure_seconds']:.1f} down {down_time - self.loss_time:.1f}",
            f"grace {report['phases']['rebuild']['begin_seconds']:.1f} lost {report['lost_bytes'] / 2**20:.0f}MiB",
            f"read/lost {report['read_bytes_per_lost_byte']:.2f} limits: RS {report['limit_seconds']:.1f}",
            f"Clay {report['limit_seconds'] * CLAY_BYTES / REED_SOLOMON_BYTES:.1f}",
            f"checkpoint {WRITE_AMPLIFICATION * report['checkpoint_bytes'] / spare_bandwidth:.1f}",
        )
        print(
            "phase s servers|50/90/100% s|compute/send/runq %|cores servers/other|bytes last/max",
            "disk all/phase %|idle before/during/after %|disk last/tail/max %",
            sep="|",
        )
        self.print_phase("fill", CLIENT_WRITES, find_time("Writing the dataset"), find_time("Readers start"))
        for label, names, phase in (
            ("save", CLIENT_WRITES, "healthy_checkpoint"),
            ("restore", ("read read_ahead",), "healthy_restore"),
            ("save-loss", CLIENT_WRITES, "failure_checkpoint"),
            ("grace", ALL_TRAFFIC, "server_down"),
            ("save-rebuild", CLIENT_WRITES, "rebuild_checkpoint"),
            ("restore-rebuild", ("read read_ahead",), "rebuild_restore"),
            ("rebuild", REBUILD_TRAFFIC, "rebuild"),
            ("workers", REBUILD_WRITES, "rebuild"),
        ):
            self.print_phase(label, names, *self.get_interval(phase))
        self.print_rebuild()
        self.print_busiest_drives()
        print(
            "read ms p50/p99",
            *(
                f"{name} {join_numbers([phase['p50_ms'], phase['p99_ms']])}"
                for name, phase in report["phases"].items()
                if phase["reads"] > 0 and name != "all"
            ),
            f"max {report['phases']['all']['max_ms']:.0f}",
        )
        print("ms at most", *map(self.format_latency_bounds, ("write", "sync", "commit")))


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(prefix="time-breakdown-", dir="/dev/shm") as directory:
        Analysis(*run_job(sys.argv[1], sys.argv[2:], Path(directory))).print_report()


if __name__ == "__main__":
    main()
