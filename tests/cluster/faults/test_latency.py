"""The latency bounds of P3, with two Raft leaders failing under load."""

import collections
import concurrent.futures
import contextlib
import itertools
import os
import random
import signal
import statistics
import threading
import time

import pytest
from harness import KIB, MIB, Cluster, make_data
from networked_cluster import NetworkedCluster
from system_calls import open_descriptor, requires_root

# Seconds beyond the median time of the same operation in the healthy cluster.
READ_LIMIT = 2
OTHER_LIMIT = 5
HEALTHY_DURATION = 2
# Covers the elections, the grace period and the start of the rebuild.
FAULT_DURATION = 8
DATASET = make_data(32 * MIB, 0)


class Workload:
    def __init__(self, mounts):
        self.mounts = mounts
        self.latencies = collections.defaultdict(list)
        self.is_stopped = threading.Event()
        (mounts[0] / "dataset").write_bytes(DATASET)
        (mounts[0] / "shared").write_bytes(bytes(MIB))
        for index in range(4):
            (mounts[0] / f"directory-{index}").mkdir()

    @contextlib.contextmanager
    def measure(self, name):
        start_time = time.monotonic()
        yield
        self.latencies[name].append(time.monotonic() - start_time)

    def iterate(self):
        return itertools.takewhile(lambda _: not self.is_stopped.wait(0.01), itertools.count())

    def read_dataset(self):
        for index in self.iterate():
            offset = random.Random(index).randrange(len(DATASET) - 256 * KIB)
            with self.measure("read"), open_descriptor(self.mounts[1] / "dataset", os.O_DIRECT) as descriptor:
                assert os.pread(descriptor, 256 * KIB, offset) == DATASET[offset : offset + 256 * KIB]

    def write_files(self):
        for index in self.iterate():
            with self.measure("create"):
                descriptor = os.open(self.mounts[0] / f"directory-{index % 4}/file", os.O_CREAT | os.O_WRONLY)
            with self.measure("write"):
                os.write(descriptor, DATASET[:MIB])
            with self.measure("fsync"):
                os.fsync(descriptor)
            os.close(descriptor)

    def exchange_data(self):
        with (
            open_descriptor(self.mounts[0] / "shared", os.O_WRONLY) as writer,
            open_descriptor(self.mounts[1] / "shared", os.O_RDONLY) as reader,
        ):
            for index in self.iterate():
                data = make_data(10 * KIB, index)
                with self.measure("write"):
                    os.pwrite(writer, data, 100)
                with self.measure("read of unsynced data"):
                    assert os.pread(reader, len(data), 100) == data

    def change_namespace(self):
        for index in self.iterate():
            source, target = (self.mounts[1] / f"directory-{(index + step) % 4}/child" for step in (0, 1))
            with self.measure("mkdir"):
                source.mkdir()
            with self.measure("rename"):
                source.rename(target)
            with self.measure("rmdir"):
                target.rmdir()

    @contextlib.contextmanager
    def run(self):
        workers = [self.read_dataset, self.write_files, self.exchange_data, self.change_namespace]
        with concurrent.futures.ThreadPoolExecutor(len(workers)) as pool:
            results = [pool.submit(worker) for worker in workers]
            try:
                yield
            finally:
                self.is_stopped.set()
        for result in results:
            result.result()


@pytest.mark.parametrize("fault", ["killed", "paused", pytest.param("cut_off", marks=requires_root)])
def test_two_failed_leaders_delay_reads_by_2_and_other_operations_by_5_seconds_at_most(prepare_cluster, fault):
    cluster = prepare_cluster(cluster_type=NetworkedCluster if fault == "cut_off" else Cluster)
    cluster.create("--set", "rebuild.grace_period=3s")
    workload = Workload([cluster.mount(), cluster.mount()])
    cluster.wait_until_healthy()
    with workload.run():
        time.sleep(HEALTHY_DURATION)
        healthy_times = {name: statistics.median(values) for name, values in list(workload.latencies.items())}
        victims = cluster.list_leaders_first()[:2]
        if fault == "cut_off":
            cluster.cut_off_servers(*victims)
        else:
            for victim in victims:
                cluster.signal_server(victim, signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
        time.sleep(FAULT_DURATION)
    delays = {name: max(values) - healthy_times[name] for name, values in workload.latencies.items()}
    print("longest delays:", {name: round(delay, 2) for name, delay in delays.items()})
    assert all(delay <= (READ_LIMIT if name.startswith("read") else OTHER_LIMIT) for name, delay in delays.items())
    assert all(cluster.get_status()["servers"][victim]["state"] != "up" for victim in victims)
