"""Times the same operations through a mount, the C API and the Python package, on a local cluster of 24 servers.

Usage: PYTHONPATH=tests/cluster/support /usr/bin/python3 tests/benchmark/interface_benchmark.py [OPTION...]
The C API is called through ctypes, which adds about 1 us to each call. Every byte that is read is verified.
"""

import argparse
import concurrent.futures
import contextlib
import ctypes
import fcntl
import io
import os
import random
import shutil
import signal
import statistics
import tempfile
import time
import zlib
from pathlib import Path

import c_library
from harness import KIB, MIB, Cluster, import_package, make_data

BLOCK = bytearray(make_data(8 * MIB, 0))
CALL_SIZE = 4 * MIB
LARGE_CALL_SIZE = 128 * MIB
DIRECTORY_SIZE = 2000
SAMPLE_COUNT = 200


def get_contents(offset, length):
    """Returns the bytes of a large file. No call crosses a multiple of CALL_SIZE."""
    start = offset // CALL_SIZE * 4099 % CALL_SIZE + offset % CALL_SIZE
    return memoryview(BLOCK)[start : start + length]


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class MountInterface:
    def __init__(self, cluster):
        self.root = cluster.mount()
        self.process_ids = [cluster.mount_processes[self.root].pid]

    def __getattr__(self, name):
        return lambda *paths: getattr(os, name)(*(f"{self.root}/{path}" for path in paths))

    def open(self, path, flags):
        return io.FileIO(os.open(f"{self.root}/{path}", flags), "r+" if flags & os.O_RDWR else "r")

    def read(self, file, buffer, offset):
        return os.preadv(file.fileno(), [buffer], offset)

    def read_batch(self, file, buffers, offsets):
        for buffer, offset in zip(buffers, offsets, strict=True):
            self.read(file, buffer, offset)

    def write(self, file, data):
        file.write(data)

    def setxattr(self, path, name, value):
        os.setxattr(f"{self.root}/{path}", name, value)

    def getxattr(self, path, name):
        return os.getxattr(f"{self.root}/{path}", name)

    def chmod(self, path, mode):
        os.chmod(f"{self.root}/{path}", mode)

    def flock(self, file, operation):
        fcntl.flock(file, operation)

    def fsync(self, file):
        os.fsync(file)

    def close(self, file):
        file.close()

    def disconnect(self):
        os.kill(self.process_ids[0], signal.SIGTERM)


class PythonInterface:
    process_ids = ()

    def __init__(self, cluster):
        self.client = import_package().Client(cluster.config)
        self.open, self.disconnect = self.client.open_raw, self.client.close

    def __getattr__(self, name):
        return getattr(self.client, name)

    def read(self, file, buffer, offset):
        return file.pread_into(buffer, offset)

    def read_batch(self, file, buffers, offsets):
        self.client.read_batch((file, buffer, offset) for buffer, offset in zip(buffers, offsets, strict=True))

    def write(self, file, data):
        file.write(data)

    def flock(self, file, operation):
        file.flock(operation)

    def fsync(self, file):
        file.fsync()

    def close(self, file):
        file.close()


class CInterface:
    process_ids = ()

    def __init__(self, cluster):
        self.library = c_library.load_library()
        self.client = c_library.connect_client(self.library, cluster.config)
        self.status = ctypes.create_string_buffer(256)
        self.queue = ctypes.c_void_p()
        self.library.dcfs_create_read_queue(self.client, SAMPLE_COUNT, ctypes.byref(self.queue))

    def open(self, path, flags):
        return c_library.open_file(self.library, self.client, path.encode(), flags)

    def read(self, file, buffer, offset):
        return self.library.dcfs_pread(file, get_address(buffer), len(buffer), offset)

    def read_batch(self, file, buffers, offsets):
        requests = (c_library.ReadRequest * len(buffers))(
            *[(file, get_address(buffer), len(buffer), offset) for buffer, offset in zip(buffers, offsets, strict=True)]
        )
        self.library.dcfs_submit_reads(self.queue, requests, len(buffers))
        completions = (c_library.Completion * len(buffers))()
        self.library.dcfs_wait_for_reads(self.queue, completions, len(buffers), len(buffers), -1)

    def write(self, file, data):
        assert self.library.dcfs_write(file, get_address(data), len(data)) == len(data)

    def close(self, file):
        assert self.library.dcfs_close(file) == 0

    def stat(self, path):
        assert self.library.dcfs_stat(self.client, path.encode(), self.status) == 0

    def mkdir(self, path):
        assert self.library.dcfs_mkdir(self.client, path.encode(), 0o755) == 0

    def rename(self, source, target):
        assert self.library.dcfs_rename(self.client, source.encode(), target.encode(), 0) == 0

    def unlink(self, path):
        assert self.library.dcfs_unlink(self.client, path.encode()) == 0

    def link(self, existing_path, new_path):
        assert self.library.dcfs_link(self.client, existing_path.encode(), new_path.encode()) == 0

    def symlink(self, target, path):
        assert self.library.dcfs_symlink(self.client, target.encode(), path.encode()) == 0

    def chmod(self, path, mode):
        assert self.library.dcfs_chmod(self.client, path.encode(), mode) == 0

    def setxattr(self, path, name, value):
        size = ctypes.c_size_t(len(value))
        assert self.library.dcfs_setxattr(self.client, path.encode(), name.encode(), value, size, 0) == 0

    def getxattr(self, path, name):
        capacity = ctypes.c_size_t(len(self.status))
        size = self.library.dcfs_getxattr(self.client, path.encode(), name.encode(), self.status, capacity)
        return self.status.raw[:size]

    def flock(self, file, operation):
        assert self.library.dcfs_flock(file, operation) == 0

    def fsync(self, file):
        assert self.library.dcfs_fsync(file) == 0

    def listdir(self, path):
        directory = ctypes.c_void_p()
        assert self.library.dcfs_opendir(self.client, path.encode(), ctypes.byref(directory)) == 0
        entries = list(iter(lambda: self.library.dcfs_readdir(directory, self.status), 0))
        self.library.dcfs_closedir(directory)
        return entries

    def disconnect(self):
        self.library.dcfs_destroy_read_queue(self.queue)
        self.library.dcfs_disconnect(self.client)


def measure_median_us(function, count=SAMPLE_COUNT):
    durations = []
    for index in range(count):
        start = time.perf_counter()
        function(index)
        durations.append(time.perf_counter() - start)
    return statistics.median(durations) * 1e6


def measure_small_operations(interface, directory):
    results = {}
    data = BLOCK[: 4 * KIB]
    buffer = bytearray(4 * KIB)

    def create_file(index):
        file = interface.open(f"{directory}/{index}", os.O_CREAT | os.O_RDWR)
        interface.write(file, data)
        interface.close(file)

    def read_file(index):
        file = interface.open(f"{directory}/{index}", os.O_RDONLY)
        assert interface.read(file, buffer, 0) == len(data) and buffer == data
        interface.close(file)

    def read_range(file, offset):
        interface.read(file, buffer, offset)
        assert buffer == bytes(get_contents(offset, len(buffer)))

    def read_batch(file):
        offsets = [random.randrange(16384) * 4 * KIB for _ in range(SAMPLE_COUNT)]
        buffers = [bytearray(4 * KIB) for _ in offsets]
        interface.read_batch(file, buffers, offsets)
        assert buffers == [bytes(get_contents(offset, 4 * KIB)) for offset in offsets]

    def list_directory(_):
        assert len(interface.listdir("/listing")) == DIRECTORY_SIZE

    interface.mkdir(directory)
    results["create 4 KiB, durable"] = measure_median_us(create_file)
    results["stat, cached"] = measure_median_us(lambda index: interface.stat(f"{directory}/{index}"))
    results["open, read 4 KiB, close"] = measure_median_us(read_file)
    results["rename"] = measure_median_us(
        lambda index: interface.rename(f"{directory}/{index}", f"{directory}/r{index}")
    )
    results["unlink"] = measure_median_us(lambda index: interface.unlink(f"{directory}/r{index}"))
    results[f"list {DIRECTORY_SIZE} entries"] = measure_median_us(list_directory, 5)
    file = interface.open(f"{directory}/log", os.O_CREAT | os.O_RDWR)
    results["write 4 KiB, sequential"] = measure_median_us(lambda _: interface.write(file, data))
    interface.close(file)
    file = interface.open("/large-0", os.O_RDONLY)
    results["read 4 KiB, sequential"] = measure_median_us(lambda index: read_range(file, index * 4 * KIB))
    interface.close(file)
    file = interface.open("/large-0", os.O_RDONLY | os.O_DIRECT)
    results["read 4 KiB, random"] = measure_median_us(lambda _: read_range(file, random.randrange(16384) * 4 * KIB))
    results["the same in a batch, each"] = measure_median_us(lambda _: read_batch(file), 5) / SAMPLE_COUNT
    interface.close(file)
    return {f"{name}, us": value for name, value in results.items()}


def measure_coordination(interface, directory):
    """Times the calls with which jobs publish checkpoints and share a log."""
    path = f"{directory}/shared"
    file = interface.open(path, os.O_CREAT | os.O_RDWR | os.O_APPEND)

    def swap_symlink(index):
        interface.symlink(str(index), f"{directory}/next")
        interface.rename(f"{directory}/next", f"{directory}/latest")

    def append_under_lock(_):
        interface.flock(file, fcntl.LOCK_EX)
        interface.write(file, BLOCK[:100])
        interface.flock(file, fcntl.LOCK_UN)

    def append_and_sync(_):
        interface.write(file, BLOCK[:100])
        interface.fsync(file)

    def read_attribute(_):
        assert interface.getxattr(path, "user.name") == b"value"

    results = {
        "append under flock": measure_median_us(append_under_lock),
        "append and fsync": measure_median_us(append_and_sync),
    }
    interface.close(file)
    operations = {
        "mkdir": lambda index: interface.mkdir(f"{directory}/step-{index}"),
        "swap a symlink": swap_symlink,
        "link": lambda index: interface.link(path, f"{directory}/link-{index}"),
        "chmod": lambda index: interface.chmod(path, 0o600 + index % 8),
        "setxattr": lambda _: interface.setxattr(path, "user.name", b"value"),
        "getxattr": read_attribute,
    }
    results |= {name: measure_median_us(operation) for name, operation in operations.items()}
    return {f"{name}, us": value for name, value in results.items()}


def measure_large_call(interface):
    buffer = bytearray(b"x") * LARGE_CALL_SIZE
    file = interface.open("/large-0", os.O_RDONLY | os.O_DIRECT)
    duration_us = measure_median_us(lambda _: interface.read(file, buffer, 0), 5)
    interface.close(file)
    assert buffer == b"".join(get_contents(offset, CALL_SIZE) for offset in range(0, len(buffer), CALL_SIZE))
    return {"one O_DIRECT read of 128 MiB, GB/s": len(buffer) / duration_us / 1e3}


def get_cpu_seconds(process_ids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in process_ids]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure_streams(cluster, interface, name, transfer, arguments):
    """`transfer` returns the CPU time that it spent on making or verifying data, which is not counted."""
    server_ids = [pid for server in cluster.get_servers() for pid in server["pids"]]
    groups = [server_ids, [os.getpid(), *interface.process_ids]]
    cpu_before, start = list(map(get_cpu_seconds, groups)), time.perf_counter()
    with concurrent.futures.ThreadPoolExecutor(arguments.streams) as pool:
        excluded_seconds = sum(pool.map(transfer, range(arguments.streams)))
    duration, gigabytes = time.perf_counter() - start, arguments.streams * arguments.file_mib * MIB / 1e9
    server_seconds, client_seconds = (get_cpu_seconds(ids) - old for ids, old in zip(groups, cpu_before, strict=True))
    return {
        f"{name}, GB/s": gigabytes / duration,
        f"{name}, CPU-s/GB": (server_seconds + client_seconds - excluded_seconds) / gigabytes,
        f"{name}, CPU-s/GB of the servers": server_seconds / gigabytes,
    }


def measure_interface(cluster, interface_type, directory, arguments):
    offsets = range(0, arguments.file_mib * MIB, CALL_SIZE)
    checksums = [zlib.crc32(get_contents(offset, CALL_SIZE)) for offset in offsets]

    def write_stream(index):
        file = interface.open(f"/large-{index}", os.O_CREAT | os.O_RDWR | os.O_TRUNC)
        for offset in offsets:
            interface.write(file, get_contents(offset, CALL_SIZE))
        interface.close(file)
        return 0

    def read_stream(index):
        file, buffer, verification_seconds = interface.open(f"/large-{index}", os.O_RDONLY), bytearray(CALL_SIZE), 0
        for offset, checksum in zip(offsets, checksums, strict=True):
            assert interface.read(file, buffer, offset) == CALL_SIZE
            start = time.thread_time()
            assert zlib.crc32(buffer) == checksum
            verification_seconds += time.thread_time() - start
        interface.close(file)
        return verification_seconds

    interface = interface_type(cluster)
    results = measure_streams(cluster, interface, "streaming write", write_stream, arguments)
    results |= measure_streams(cluster, interface, "streaming read", read_stream, arguments)
    results |= measure_large_call(interface)
    results |= measure_small_operations(interface, directory)
    results |= measure_coordination(interface, directory)
    interface.disconnect()
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"--base-port": 24000, "--streams": 4, "--file-mib": 512, "--repeats": 3}.items():
        parser.add_argument(name, type=int, default=default)
    parser.add_argument("--plain-text", action="store_true", help="turn encrypt_piece_traffic off")
    arguments = parser.parse_args()
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="dcfs-benchmark-", dir="/dev/shm")), arguments.base_port)
    runs = {MountInterface: [], CInterface: [], PythonInterface: []}
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, cluster.directory)
        stack.callback(cluster.shut_down)
        cluster.create(servers=24, drive_size="2GiB")
        cluster.run_cluster_command("down")
        for config in cluster.directory.glob("config/*.toml"):
            config.write_text(f'{config.read_text()}encrypt_piece_traffic = "{not arguments.plain_text}"\n')
        cluster.run_cluster_command("up")
        with import_package().Client(cluster.config) as client, concurrent.futures.ThreadPoolExecutor(16) as pool:
            client.mkdir("/listing")
            list(pool.map(lambda index: client.open(f"/listing/{index}", "w").close(), range(DIRECTORY_SIZE)))
        for repeat in range(arguments.repeats):
            for interface_type, results in runs.items():
                directory = f"/{interface_type.__name__}-{repeat}"
                results.append(measure_interface(cluster, interface_type, directory, arguments))
    print(f"| Load average {os.getloadavg()[0]:.0f} | Mount | C | Python |")
    for name in runs[CInterface][0]:
        precision = 0 if name.endswith("us") else 2
        cells = [", ".join(f"{run[name]:.{precision}f}" for run in results) for results in runs.values()]
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
