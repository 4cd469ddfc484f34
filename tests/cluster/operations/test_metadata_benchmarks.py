"""The benchmarks of small files and metadata, at sizes that only check their answers."""

import json

from harness import run_dcfs


def run_benchmark(name, base_port, *arguments, column="operations"):
    shape = ("--servers", "6", "--drive-size", "128MiB", "--base-port", str(base_port))
    report = json.loads(run_dcfs("bench", name, *shape, *arguments, "--json").stdout)
    assert report["valid"]
    return {phase["phase"]: phase[column] for phase in report["phases"]}


def test_small_files_benchmark_verifies_every_workload(base_port):
    operations = run_benchmark("small-files", base_port, "--processes", "3", "--counts", "20")
    assert list(operations.values()) == [60] * 8


def test_many_sessions_create_files_in_one_directory(base_port):
    load = ("--sessions", "50", "--writers", "200", "--directories", "1", "--files", "1500", "--file-size", "4KiB")
    operations = run_benchmark("metadata", base_port, *load, "--idle-duration", "0s")
    assert operations["create"] == operations["cold read"] == operations["list"] == 1500


def test_relayed_clients_read_across_a_crash_of_writers_and_a_failover(base_port):
    load = ("--clients", "40", "--writers", "8", "--processes", "2", "--set", "metadata.relay_threshold=0")
    durations = ("--start-duration", "100ms", "--phase-duration", "100ms")
    latencies = run_benchmark("clients", base_port, *load, *durations, column="max_latency_ms")
    assert all(latencies[phase] > 0 for phase in ("restore", "new worker", "create, leader lost", "all read again"))
