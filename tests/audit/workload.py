"""A workload that checks every answer as it arrives. It shares no code with the checker of `dcfs bench faults`.

Every object has one writer, which publishes two counters outside the file system: the version that it has started to
write, and the version that was acknowledged. A read must return a version between the acknowledged one before the call
and the started one after it, so the check needs no clock. Machines exchange their counters by UDP.
"""

import argparse
import contextlib
import fcntl
import importlib
import json
import mmap
import multiprocessing
import operator
import os
import random
import socket
import struct
import sys
import time
from pathlib import Path

BLOCK_SIZE = 4096
MIB = 1 << 20
POOL = memoryview(random.Random(0).randbytes(48 * MIB))
# The records of the shared file, which each client has once. Neighbouring records belong to different clients.
RECORD_SIZES = (100, 1000, 4096, 5001, 47008, 300_001, 2 * MIB + 17)
CHECKPOINT, ARCHIVE, APPEND, NAME, INCREMENT = range(len(RECORD_SIZES), len(RECORD_SIZES) + 5)
OBJECT_COUNT = INCREMENT + 1
APPEND_HEADER = struct.Struct("<II")
# A counter of another machine can lag by this many versions of a started write.
REMOTE_VERSION_LAG = 200
LATENCY_LIMITS = {"read_closed": 2.5}
DEFAULT_LATENCY_LIMIT = 5.5


def get_content(client, kind, version, size):
    offset = hash((client, kind, version)) % (len(POOL) - size)
    return POOL[offset : offset + size] if version > 0 else memoryview(bytes(size))


def get_file_size(client, kind, version):
    generator = random.Random(hash((client, kind, version)))
    largest = 20 * MIB if kind == CHECKPOINT else 9 * MIB
    return generator.randrange(1, generator.choice((5000, 200_000, 2 * MIB, largest)))


def get_append_size(version):
    return MIB + MIB // 3 if version % 200 == 0 else 1 + version * 7919 % 6000


class MountFile:
    """A descriptor with the methods of dcfs.File, which varies the shape of its calls."""

    def __init__(self, path, flags):
        self.descriptor = os.open(path, flags, 0o666)

    def pread(self, length, offset):
        self.vector_count = 0
        if random.random() < 0.7:
            return os.pread(self.descriptor, length, offset)
        buffer = memoryview(bytearray(length))
        vectors = self._split(buffer)
        self.vector_count = len(vectors)
        return bytes(buffer[: os.preadv(self.descriptor, vectors, offset)])

    def pwrite(self, data, offset):
        return os.pwritev(self.descriptor, [data] if random.random() < 0.7 else self._split(data), offset)

    def write(self, data):
        return os.write(self.descriptor, data)

    def stat(self):
        return os.fstat(self.descriptor)

    def truncate(self, size):
        os.ftruncate(self.descriptor, size)

    def fsync(self):
        os.fsync(self.descriptor)

    def flock(self, operation):
        fcntl.flock(self.descriptor, operation)

    def close(self):
        os.close(self.descriptor)

    @staticmethod
    def _split(buffer):
        step = len(buffer) // random.choice((3, 300, 1000)) + 1
        return [buffer[start : start + step] for start in range(0, len(buffer), step)]


class Client:
    """The files in `directory`, through a mount point, or through libdcfs if `location` is a client.toml."""

    def __init__(self, location, directory):
        if location.endswith(".toml"):
            self.calls, self.root = importlib.import_module("dcfs").Client(location), directory
            self.open_function = self.calls.open_raw
        else:
            self.calls, self.root, self.open_function = os, location + directory, MountFile

    def open_raw(self, path, flags):
        return self.open_function(self.root + path, flags)

    def mkdir(self, path):
        self.calls.mkdir(self.root + path)

    def rename(self, source, target):
        self.calls.rename(self.root + source, self.root + target)

    def listdir(self, path):
        return self.calls.listdir(self.root + path)

    def stat(self, path):
        return self.calls.stat(self.root + path)


class Counters:
    """The started and acknowledged version of each object, in memory that forked workers share."""

    def __init__(self, client_count):
        self.client_count = client_count
        self.values = memoryview(mmap.mmap(-1, 16 * OBJECT_COUNT * client_count)).cast("q")

    def start_version(self, client, kind):
        self.values[2 * (client * OBJECT_COUNT + kind)] += 1
        return self.get_started(client, kind)

    def acknowledge(self, client, kind, version):
        self.values[2 * (client * OBJECT_COUNT + kind) + 1] = version

    def get_started(self, client, kind):
        return self.values[2 * (client * OBJECT_COUNT + kind)]

    def get_acknowledged(self, client, kind):
        return self.values[2 * (client * OBJECT_COUNT + kind) + 1]

    def exchange(self, local_clients, address, peers):
        local = range(2 * OBJECT_COUNT * local_clients[0], 2 * OBJECT_COUNT * (local_clients[-1] + 1))
        with socket.socket(type=socket.SOCK_DGRAM) as channel:
            channel.bind(address)
            channel.setblocking(False)
            while True:
                time.sleep(0.002)
                for peer in peers:
                    with contextlib.suppress(OSError):
                        channel.sendto(self.values, peer)
                with contextlib.suppress(OSError):
                    while True:
                        for index, value in enumerate(memoryview(channel.recv(65536)).cast("q")):
                            if index not in local and value > self.values[index]:
                                self.values[index] = value


class Worker:
    """One process. A client in `fragile_clients` may be killed or fenced, so only its synced writes count."""

    steps = ("write_records", "read_records", "write_files", "read_files", "use_names")

    def __init__(self, workload, client, location, is_fragile):
        self.workload, self.counters, self.client, self.location = workload, workload.counters, client, location
        self.is_fragile = is_fragile
        self.file_system = Client(location, workload.directory)
        self.statistics = {}
        self.log_offset = 0
        self.log_versions = [0] * self.counters.client_count

    def report(self, category, text, **fields):
        event = {"category": category, "time": round(time.time(), 2), "client": self.client, "text": text, **fields}
        with open(self.workload.log_path, "a") as log:
            log.write(json.dumps(event) + "\n")

    def call(self, name, function, *arguments):
        start = time.monotonic()
        try:
            return function(*arguments)
        finally:
            duration = time.monotonic() - start
            count, longest = self.statistics.get(name, (0, 0))
            self.statistics[name] = (count + 1, longest if self.is_fragile else max(longest, round(duration, 2)))
            if duration > LATENCY_LIMITS.get(name, DEFAULT_LATENCY_LIMIT) and not self.is_fragile:
                self.report("slow", name, duration=round(duration, 2))

    @contextlib.contextmanager
    def open_file(self, path, flags=os.O_RDONLY):
        file = self.call("open", self.file_system.open_raw, path, flags)
        try:
            yield file
        finally:
            self.call("close", file.close)

    def write_fully(self, function, data, *arguments):
        if (count := self.call("write", function, data, *arguments)) != len(data):
            raise OSError(f"wrote {count} of {len(data)} bytes")

    def choose_client(self):
        return random.randrange(self.counters.client_count)

    def get_newest_version(self, client, kind):
        return self.counters.get_started(client, kind) + (
            0 if client in self.workload.locations else REMOTE_VERSION_LAG
        )

    def get_record_offset(self, client, kind):
        return sum(RECORD_SIZES[:kind]) * self.counters.client_count + client * RECORD_SIZES[kind]

    def write_records(self):
        with self.open_file("/shared", os.O_RDWR) as file:
            unsynced = {}
            for _ in range(random.randrange(1, 30)):
                kind = random.randrange(len(RECORD_SIZES))
                version = unsynced[kind] = self.counters.start_version(self.client, kind)
                data = get_content(self.client, kind, version, RECORD_SIZES[kind])
                self.write_fully(file.pwrite, data, self.get_record_offset(self.client, kind))
                if not self.is_fragile:
                    self.counters.acknowledge(self.client, kind, version)
                if random.random() < 0.1:
                    self.call("fsync", file.fsync)
                time.sleep(random.random() * 0.04)
        for kind, version in unsynced.items():
            self.counters.acknowledge(self.client, kind, version)

    def check_records(self, file, kind):
        """Reads the records of all clients of one size in one call."""
        clients, size = range(self.counters.client_count), RECORD_SIZES[kind]
        oldest = [self.counters.get_acknowledged(client, kind) for client in clients]
        data = self.call("read", file.pread, size * len(clients), self.get_record_offset(0, kind))
        if len(data) != size * len(clients):
            if not self.is_fragile:
                self.report("wrong", f"read {len(data)} of {size * len(clients)} bytes of /shared")
            return
        for client in clients:
            versions = range(oldest[client], self.get_newest_version(client, kind) + 1)
            offset, start = self.get_record_offset(client, kind), 0
            while start < size:
                end = min(size, start + BLOCK_SIZE - (offset + start) % BLOCK_SIZE)
                position = client * size + start
                if not any(data.startswith(get_content(client, kind, v, size)[start:end], position) for v in versions):
                    older = range(versions.start - 1, max(-1, versions.start - 500), -1)
                    stale = [
                        v for v in older if data.startswith(get_content(client, kind, v, size)[start:end], position)
                    ]
                    block = data[position : position + end - start]
                    self.report(
                        "wrong",
                        f"record {client}/{kind} at {offset + start}: not {versions}, but {stale[:1]}",
                        file_class=type(file).__name__,
                        vector_count=getattr(file, "vector_count", 0),
                        equal_byte_counts=[
                            sum(map(operator.eq, block, get_content(client, kind, v, size)[start:end]))
                            for v in versions
                        ],
                    )
                    break
                start = end

    def read_records(self):
        with self.open_file("/shared", random.choice((os.O_RDONLY, os.O_RDONLY | os.O_DIRECT))) as file:
            for _ in range(20):
                self.check_records(file, random.choices(range(len(RECORD_SIZES)), (4, 4, 4, 4, 4, 2, 1))[0])
                time.sleep(random.random() * 0.04)

    def publish_file(self, kind, version, target):
        temporary = f"/staging-{self.client}/{kind}"
        data = get_content(self.client, kind, version, get_file_size(self.client, kind, version))
        with self.open_file(temporary, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as file:
            self.write_fully(file.write, struct.pack("<q", version))
            step = random.choice((65537, MIB, 32 * MIB))
            for start in range(0, len(data), step):
                self.write_fully(file.write, data[start : start + step])
        self.call("rename", self.file_system.rename, temporary, target)
        self.counters.acknowledge(self.client, kind, version)

    def write_files(self):
        version = self.counters.start_version(self.client, CHECKPOINT)
        self.publish_file(CHECKPOINT, version, f"/published/checkpoint-{self.client}")
        version = self.counters.get_acknowledged(self.client, ARCHIVE) + 1
        if version * 1.4 * MIB < self.workload.archive_rate * (time.monotonic() - self.workload.start_time):
            self.publish_file(ARCHIVE, version, f"/published/archive-{self.client}-{version}")
        time.sleep(0.3)

    def check_file(self, client, kind, oldest, path):
        with self.open_file(path, random.choice((os.O_RDONLY, os.O_RDONLY | os.O_DIRECT))) as file:
            size = self.call("stat", file.stat).st_size
            data, step = bytearray(), random.choice((131072, MIB + 1, 8 * MIB))
            while part := self.call("read_closed", file.pread, step, len(data)):
                data += part
        version = int.from_bytes(data[:8], "little")
        expected = get_content(client, kind, version, get_file_size(client, kind, version))
        if version < oldest or (kind == ARCHIVE and version != oldest) or size != len(data) or data[8:] != expected:
            self.report("wrong", f"{path}: version {version}, oldest {oldest}, size {size}, read {len(data)} bytes")

    def read_files(self):
        client = self.choose_client()
        if oldest := self.counters.get_acknowledged(client, CHECKPOINT):
            self.check_file(client, CHECKPOINT, oldest, f"/published/checkpoint-{client}")
        if count := self.counters.get_acknowledged(client, ARCHIVE):
            version = random.randint(1, count)
            self.check_file(client, ARCHIVE, version, f"/published/archive-{client}-{version}")
        time.sleep(0.1)

    def append_records(self):
        with self.open_file("/log", os.O_WRONLY | os.O_APPEND) as file:
            for _ in range(10):
                version = self.counters.start_version(self.client, APPEND)
                data = get_content(self.client, APPEND, version, get_append_size(version))
                self.write_fully(file.write, APPEND_HEADER.pack(self.client, version) + data)
                self.counters.acknowledge(self.client, APPEND, version)
                time.sleep(0.05)

    def check_log(self):
        oldest = [self.counters.get_acknowledged(client, APPEND) for client in range(self.counters.client_count)]
        with self.open_file("/log") as file:
            data = self.call(
                "read", file.pread, self.call("stat", file.stat).st_size - self.log_offset, self.log_offset
            )
        position = 0
        while position + APPEND_HEADER.size <= len(data):
            client, version = APPEND_HEADER.unpack_from(data, position)
            start, size = position + APPEND_HEADER.size, get_append_size(version)
            if start + size > len(data):
                break
            is_next = client < len(oldest) and version == self.log_versions[client] + 1
            if not is_next or not data.startswith(get_content(client, APPEND, version, size), start):
                self.report("wrong", f"/log at {self.log_offset + position}: append {client}/{version}")
            if client < len(oldest):
                self.log_versions[client] = version
            position = start + size
        self.log_offset += position
        if any(seen < expected for seen, expected in zip(self.log_versions, oldest, strict=True)):
            self.report("wrong", f"/log has the appends {self.log_versions}, expected {oldest}")

    def increment_counter(self):
        with self.open_file("/counter", os.O_RDWR) as file:
            self.call("flock", file.flock, fcntl.LOCK_EX)
            least = sum(self.counters.get_acknowledged(c, INCREMENT) for c in range(self.counters.client_count))
            value = int.from_bytes(self.call("read", file.pread, 8, 0), "little")
            if value < least:
                self.report("wrong", f"/counter is {value} after {least} increments")
            self.write_fully(file.pwrite, memoryview((value + 1).to_bytes(8, "little")), 0)
            self.counters.acknowledge(
                self.client, INCREMENT, self.counters.get_acknowledged(self.client, INCREMENT) + 1
            )
            self.call("flock", file.flock, fcntl.LOCK_UN)

    def get_moving_path(self, client, version):
        return f"/parent-{version % 3}/moving-{client}-{version}"

    def move_directory(self):
        version = self.counters.get_acknowledged(self.client, NAME)
        source, target = (self.get_moving_path(self.client, version + step) for step in (0, 1))
        is_retry = self.counters.get_started(self.client, NAME) > version
        if not is_retry:
            self.counters.start_version(self.client, NAME)
        with contextlib.suppress(*([FileNotFoundError] if is_retry else [])):
            self.call("rename", self.file_system.rename, source, target)
        self.counters.acknowledge(self.client, NAME, version + 1)

    def check_directory(self, client):
        """The directory has left its earlier names, and a search in the order of its moves finds it."""
        oldest = self.counters.get_acknowledged(client, NAME)
        names = self.call("list", self.file_system.listdir, f"/parent-{(oldest - 1) % 3}")
        if f"moving-{client}-{oldest - 1}" in names:
            self.report("wrong", f"{self.get_moving_path(client, oldest - 1)} is listed after its rename")
        version = oldest - 1
        while version <= self.get_newest_version(client, NAME):
            with contextlib.suppress(FileNotFoundError):
                self.call("stat", self.file_system.stat, self.get_moving_path(client, version) + "/child")
                if version < oldest:
                    self.report("wrong", f"{self.get_moving_path(client, version)} exists after its rename")
                return
            version += 1
        self.report("wrong", f"the directory of client {client} has no name from version {oldest}")

    def use_names(self):
        self.move_directory()
        self.check_directory(self.choose_client())
        if not self.is_fragile:
            self.increment_counter()
            self.check_log()
        time.sleep(0.05)

    def create_objects(self):
        clients = range(self.counters.client_count)
        for path in ["", "/published", "/parent-0", "/parent-1", "/parent-2", *(f"/staging-{c}" for c in clients)]:
            self.file_system.mkdir(path)
        for client in clients:
            self.file_system.mkdir(self.get_moving_path(client, 0))
            self.file_system.mkdir(self.get_moving_path(client, 0) + "/child")
        with self.open_file("/shared", os.O_WRONLY | os.O_CREAT) as file:
            file.pwrite(memoryview(b"\0"), sum(RECORD_SIZES) * len(clients))
        for path in ("/log", "/counter"):
            self.file_system.open_raw(path, os.O_WRONLY | os.O_CREAT).close()

    def check_everything(self):
        with self.open_file("/shared") as file:
            for kind in range(len(RECORD_SIZES)):
                self.check_records(file, kind)
        self.check_log()
        self.increment_counter()
        for client in range(self.counters.client_count):
            self.check_directory(client)
            oldest = self.counters.get_acknowledged(client, CHECKPOINT)
            self.check_file(client, CHECKPOINT, oldest, f"/published/checkpoint-{client}")
            for version in range(1, self.counters.get_acknowledged(client, ARCHIVE) + 1):
                self.check_file(client, ARCHIVE, version, f"/published/archive-{client}-{version}")

    def run_step(self, name):
        try:
            getattr(self, name)()
        except OSError as error:
            is_expected = self.is_fragile and not isinstance(error, FileNotFoundError)
            self.report("expected_error" if is_expected else "error", f"{name}: {error!r} {error.filename}")
            time.sleep(0.5)


class Workload:
    """`locations` maps the index of each client on this machine to its mount point or client.toml."""

    worker_class = Worker

    def __init__(
        self, locations, client_count, log_path, fragile_clients=(), archive_rate=MIB // 4, directory="/audit"
    ):
        self.locations, self.log_path, self.fragile_clients = locations, Path(log_path), fragile_clients
        self.archive_rate, self.directory = archive_rate, directory
        self.counters = Counters(client_count)
        self.stop_flag = mmap.mmap(-1, 1)
        self.start_time = time.monotonic()
        self.processes = []
        self.outages = []  # The start and end of each period without servers, in which calls may be slow.
        self.log_path.write_text("")

    def run_worker(self, client, location, step, is_repeated):
        random.seed()
        worker = self.worker_class(self, client, location, is_fragile=is_repeated and client in self.fragile_clients)
        worker.run_step(step)
        while is_repeated and not self.stop_flag[0]:
            worker.run_step(step)
        worker.report("statistics", worker.statistics)

    def run_once(self, location, step):
        """Runs in a child, because the fork of a process with an open file would sync it."""
        process = multiprocessing.Process(target=self.run_worker, args=(min(self.locations), location, step, False))
        process.start()
        process.join()
        assert process.exitcode == 0, f"{step} ended with status {process.exitcode}"

    def start(self):
        for client, location in self.locations.items():
            for step in self.worker_class.steps + (() if client in self.fragile_clients else ("append_records",)):
                arguments = (client, location, step, True)
                self.processes.append(multiprocessing.Process(target=self.run_worker, args=arguments, daemon=True))
                self.processes[-1].start()

    def stop(self):
        self.stop_flag[0] = 1
        for process in self.processes:
            process.join(90)
            assert process.exitcode == 0, f"worker {process.pid} has the exit code {process.exitcode}"

    def is_delayed_by_outage(self, event):
        limit = LATENCY_LIMITS.get(event["text"], DEFAULT_LATENCY_LIMIT)
        return any(start < event["time"] < end + DEFAULT_LATENCY_LIMIT + limit for start, end in self.outages)

    def summarize(self):
        summary = {"calls": 0, "wrong": 0, "error": 0, "slow": 0, "expected_error": 0, "longest": {}}
        for event in map(json.loads, self.log_path.read_text().splitlines()):
            if event["category"] == "statistics":
                for name, (count, longest) in event["text"].items():
                    summary["calls"] += count
                    summary["longest"][name] = max(longest, summary["longest"].get(name, 0))
            elif event["category"] != "slow" or not self.is_delayed_by_outage(event):
                summary[event["category"]] += 1
        return summary


def run_on_one_of_many_machines(workload_class):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", nargs="+", required=True, help="HOST:PORT of each machine, for the counters")
    parser.add_argument("--index", type=int, required=True, help="this machine's index in --machines")
    parser.add_argument("--locations", nargs="+", required=True, help="a mount point or client.toml for each client")
    parser.add_argument("--directory", default="/audit", help="a new directory of the file system")
    parser.add_argument("--fragile-clients", nargs="*", type=int, default=[])
    parser.add_argument("--duration", type=float, required=True, help="in seconds")
    parser.add_argument("--log", required=True)
    options = parser.parse_args()
    locations = dict(enumerate(options.locations, options.index * len(options.locations)))
    client_count = len(locations) * len(options.machines)
    workload = workload_class(
        locations, client_count, options.log, options.fragile_clients, directory=options.directory
    )
    peers = [(socket.gethostbyname(host), int(port)) for host, port in (m.split(":") for m in options.machines)]
    arguments = (list(locations), ("", peers.pop(options.index)[1]), peers)
    multiprocessing.Process(target=workload.counters.exchange, args=arguments, daemon=True).start()
    if options.index == 0:
        workload.run_once(options.locations[0], "create_objects")
    while not os.path.exists(options.locations[0] + options.directory + "/counter"):
        time.sleep(0.1)
    workload.start()
    time.sleep(options.duration)
    workload.stop()
    if options.index == 0:
        workload.run_once(options.locations[-1], "check_everything")
    summary = workload.summarize()
    print(json.dumps(summary))
    return summary["wrong"] + summary["error"] + summary["slow"] > 0


if __name__ == "__main__":
    sys.exit(run_on_one_of_many_machines(Workload))
