"""The memory limit of libdcfs."""

import contextlib
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, MIB, import_package, make_data
from system_calls import run_in_child


def read_memory_size(process_id, field):
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) * KIB for line in lines if line.startswith(field))


def limit_client_memory(cluster):
    cluster.config.write_text(cluster.config.read_text() + 'memory_limit = "64MiB"\n')


@pytest.mark.parametrize("uses_write_file", [True, False])
def test_writing_threads_stay_within_the_memory_limit(prepare_cluster, uses_write_file):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "20MiB")
    limit_client_memory(cluster)
    data = make_data(4 * MIB, seed=1)

    def write_file(client, path):
        if uses_write_file:
            client.write_file(path, data)
        else:
            with client.open_raw(path, os.O_CREAT | os.O_WRONLY) as file:
                file.write(data)

    def measure_growth():
        with import_package().Client(cluster.config) as client, ThreadPoolExecutor(100) as pool:
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
            initial_size = read_memory_size("self", "VmRSS")
            list(pool.map(lambda index: write_file(client, f"/{index}"), range(100)))
        return read_memory_size("self", "VmHWM") - initial_size

    growth = run_in_child(measure_growth)
    with import_package().Client(cluster.config) as client:
        for index in range(0, 100, 9):
            with client.open(f"/{index}") as file:
                assert file.read() == data
    assert growth < 160 * MIB


def test_writes_from_mappings_of_the_clients_own_files_lose_nothing(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create()
    limit_client_memory(cluster)
    mount = cluster.mount()
    with import_package().Client(cluster.config) as client, contextlib.ExitStack() as stack:
        sources, mappings = [], []
        for index in range(8):
            client.write_file(f"/source{index}", b"a" * 4 * MIB)
            sources.append(stack.enter_context(client.open_raw(f"/source{index}", os.O_RDWR)))
            with open(mount / f"source{index}", "rb") as file:
                mappings.append(stack.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)))
        barrier = threading.Barrier(len(sources))

        def copy_file(index):
            with client.open_raw(f"/target{index}", os.O_CREAT | os.O_WRONLY) as target:
                # The page fault in the second write waits until this client has committed the first.
                sources[index].pwrite(b"b", 0)
                barrier.wait()
                target.pwrite(mappings[index], 0)
            sources[index].fsync()
            return (mount / f"target{index}").read_bytes()[:2]

        with ThreadPoolExecutor(len(sources)) as pool:
            assert set(pool.map(copy_file, range(len(sources)))) == {b"ba"}
