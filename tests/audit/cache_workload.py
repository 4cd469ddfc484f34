"""Adds mappings, asynchronous I/O, truncation, byte-range locks, copies and concurrent creation to workload.py.

Its models are in shared memory, so as a program it needs a `--directory` of its own, and one entry in `--machines`.
"""

import concurrent.futures
import ctypes
import fcntl
import mmap
import os
import random
import struct
import sys
import time

from workload import BLOCK_SIZE, MIB, Counters, MountFile, Worker, Workload, get_content, run_on_one_of_many_machines

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_long
LIBURING = ctypes.CDLL("liburing.so.2")
LIBURING.io_uring_get_sqe.restype = ctypes.c_void_p
IORING_OP_READ, IORING_OP_WRITE = 22, 23
COMPLETION_HEAD_OFFSET = 104  # offsetof(struct io_uring, cq.khead)
PAGE_COUNT = 4
NEW_FILES = PAGE_COUNT  # The index of the counter that follows those of the pages.
COPIES = NEW_FILES + 1
COPY_FILE_SIZE = 10 * MIB + 123
BATCH_SIZE = 8
LOCK_COUNT = 3
MAX_MODEL_SIZE = 200_000


class RingFile(MountFile):
    """Reads and writes through the process's io_uring instance."""

    ring = None

    def transfer(self, opcode, buffer, offset):
        if RingFile.ring is None:
            RingFile.ring = ctypes.create_string_buffer(256)
            assert LIBURING.io_uring_queue_init(1, self.ring, 0) == 0
        entry = struct.pack("B3xiqQI36x", opcode, self.descriptor, offset, ctypes.addressof(buffer), len(buffer))
        ctypes.memmove(LIBURING.io_uring_get_sqe(self.ring), entry, len(entry))
        completion = ctypes.POINTER(ctypes.c_int)()
        while LIBURING.io_uring_peek_batch_cqe(self.ring, ctypes.byref(completion), 1) == 0:
            LIBURING.io_uring_submit_and_wait(self.ring, 1)
        result = completion[2]
        ctypes.POINTER(ctypes.c_uint).from_buffer(self.ring, COMPLETION_HEAD_OFFSET)[0] += 1
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result

    def pread(self, length, offset):
        buffer = ctypes.create_string_buffer(length)
        return buffer[: self.transfer(IORING_OP_READ, buffer, offset)]

    def pwrite(self, data, offset):
        return self.transfer(IORING_OP_WRITE, ctypes.create_string_buffer(bytes(data), len(data)), offset)


def read_with_sendfile(descriptor):
    with open(os.memfd_create("copy"), "rb") as copy:
        size = 0
        while count := os.sendfile(copy.fileno(), descriptor, size, MAX_MODEL_SIZE):
            size += count
        return os.pread(copy.fileno(), size, 0)


class CacheWorker(Worker):
    steps = (*Worker.steps, "use_pages", "use_modelled_file", "use_range_locks", "use_new_files", "use_range_copies")

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.versions = self.workload.versions
        self.is_mount = self.file_system.calls is os

    def choose_file_class(self):
        if self.is_mount:
            self.file_system.open_function = random.choice((MountFile, RingFile))

    def write_records(self):
        self.choose_file_class()
        super().write_records()

    def read_records(self):
        self.choose_file_class()
        super().read_records()

    def check_page(self, name, read_function, page):
        clients = range(self.versions.client_count)
        oldest = [self.versions.get_acknowledged(client, page) for client in clients]
        values = memoryview(self.call(name, read_function, 8 * len(clients), page * BLOCK_SIZE)).cast("q")
        for client in clients:
            if not oldest[client] <= values[client] <= self.versions.get_started(client, page):
                self.report("wrong", f"/pages {name} {page}/{client}: {values[client]}, oldest {oldest[client]}")

    def use_pages(self):
        """Each client stores its version in its own word of each page, concurrently and without msync."""
        with self.open_file("/pages", os.O_RDWR) as file:
            words = memoryview(mmap.mmap(file.descriptor, 0)).cast("q") if self.is_mount else None

            def load_words(length, offset):
                return struct.pack(f"{length // 8}q", *words[offset // 8 : (offset + length) // 8])

            for page in random.choices(range(PAGE_COUNT), k=30):
                version = self.versions.start_version(self.client, page)
                offset = page * BLOCK_SIZE + 8 * self.client
                if self.is_mount and random.random() < 0.8:
                    self.call("store", words.__setitem__, offset // 8, version)
                else:
                    self.write_fully(file.pwrite, memoryview(struct.pack("q", version)), offset)
                self.versions.acknowledge(self.client, page, version)
                readers = [("read", file.pread), *[("load", load_words)] * self.is_mount]
                self.check_page(*random.choice(readers), random.randrange(PAGE_COUNT))
                time.sleep(random.random() * 0.05)

    def check_model(self, name, read_function):
        expected = self.workload.model[: self.workload.model_size[0]]
        if (data := self.call(name, read_function)) != expected:
            offset = len(os.path.commonprefix([data, expected]))
            change = self.workload.last_change[:].decode().strip(" \0")
            text = f"/modelled {name}: {len(data)} of {len(expected)} bytes, wrong from {offset}, after {change}"
            self.report("wrong", text, actual=data[offset:][:8].hex(), expected=expected[offset:][:8].hex())

    def change_model(self, file, appender, mapping):
        model, size = self.workload.model, self.workload.model_size[0]
        data = memoryview(random.randbytes(random.choice((1, 100, 5000, 30_000))))
        offset = random.randrange(MAX_MODEL_SIZE - len(data))
        name = random.choice(("truncate", "write", "append", "store", "store"))
        self.workload.model_size[0] = -1
        if name == "truncate" or size < 0:
            name, size = "truncate", (offset := offset if size >= 0 else 0)
            self.call(name, file.truncate, size)
            data = bytes(MAX_MODEL_SIZE - size)
        elif name == "store" and self.is_mount and offset + len(data) <= size:
            self.call(name, mapping.__setitem__, slice(offset, offset + len(data)), data)
        elif name == "append" and size + len(data) <= MAX_MODEL_SIZE:
            self.write_fully(appender.write, data)
            offset, size = size, size + len(data)
        else:
            self.write_fully(file.pwrite, data, offset)
            name, size = "write", max(size, offset + len(data))
        model[offset : offset + len(data)] = data
        self.workload.last_change[:] = f"{name} {offset}+{len(data)} by {self.client}".encode().ljust(64)
        self.workload.model_size[0] = size

    def use_modelled_file(self):
        """A lock outside the file system serializes the calls, so each read must equal the model exactly."""
        self.choose_file_class()
        is_writer = random.random() < 0.7
        with (
            open(self.workload.log_path) as lock,
            self.open_file("/modelled", os.O_RDWR if is_writer else os.O_RDONLY) as file,
            self.open_file("/modelled", os.O_WRONLY | os.O_APPEND if is_writer else os.O_RDONLY) as appender,
        ):
            readers, mapping = [("read", lambda: file.pread(MAX_MODEL_SIZE, 0))], None
            if self.is_mount:
                # The mmap module refuses a length beyond the end of the file.
                protection = mmap.PROT_READ | mmap.PROT_WRITE * is_writer
                address = LIBC.mmap(None, MAX_MODEL_SIZE, protection, mmap.MAP_SHARED, file.descriptor, ctypes.c_long())
                assert address != -1, os.strerror(ctypes.get_errno())
                mapping = memoryview((ctypes.c_char * MAX_MODEL_SIZE).from_address(address)).cast("B")
                readers.append(("load", lambda: bytes(mapping[: self.workload.model_size[0]])))
                readers.append(("sendfile", lambda: read_with_sendfile(file.descriptor)))
            for _ in range(30):
                fcntl.flock(lock, fcntl.LOCK_EX)
                if self.workload.model_size[0] >= 0 and random.random() < 0.7:
                    self.check_model(*random.choice(readers))
                if is_writer:
                    self.change_model(file, appender, mapping)
                fcntl.flock(lock, fcntl.LOCK_UN)
                time.sleep(random.random() * 0.03)
            if self.is_mount:
                LIBC.munmap(ctypes.c_long(address), MAX_MODEL_SIZE)

    def use_range_locks(self):
        time.sleep(0.05)
        if not self.is_mount:
            return
        with self.open_file("/locked", os.O_RDWR) as file:
            for index in random.choices(range(LOCK_COUNT), k=5):
                self.call("lock", fcntl.lockf, file.descriptor, fcntl.LOCK_EX, 8, 8 * index)
                [value] = struct.unpack("q", self.call("read", file.pread, 8, 8 * index))
                time.sleep(0.01)
                self.write_fully(file.pwrite, memoryview(struct.pack("q", value + 1)), 8 * index)
                if value != (expected := self.workload.lock_values[index]):
                    self.report("wrong", f"/locked {index}: {value}, expected {expected}")
                self.workload.lock_values[index] = value + 1
                self.call("lock", fcntl.lockf, file.descriptor, fcntl.LOCK_UN, 8, 8 * index)

    def create_new_file(self, index):
        with self.open_file(f"/new/{self.client}-{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL) as file:
            self.write_fully(file.write, get_content(self.client, NEW_FILES, index + 1, 3000))

    def check_new_files(self, client, sample_size):
        count = self.versions.get_acknowledged(client, NEW_FILES)
        names = self.call("list", self.file_system.listdir, "/new")
        missing = {f"{client}-{index}" for index in range(count)} - set(names)
        if missing or len(names) != len(set(names)):
            self.report("wrong", f"/new omits {sorted(missing)[:5]}, and repeats {len(names) - len(set(names))} names")
        for index in [count - 1, *random.choices(range(count), k=sample_size)] if count else []:
            with self.open_file(f"/new/{client}-{index}") as file:
                if self.call("read_closed", file.pread, 4000, 0) != get_content(client, NEW_FILES, index + 1, 3000):
                    self.report("wrong", f"/new/ has wrong bytes in {client}-{index}")

    def use_new_files(self):
        count = self.versions.get_acknowledged(self.client, NEW_FILES)
        with concurrent.futures.ThreadPoolExecutor(BATCH_SIZE) as pool:
            list(pool.map(self.create_new_file, range(count, count + BATCH_SIZE)))
        self.versions.acknowledge(self.client, NEW_FILES, count + BATCH_SIZE)
        self.check_new_files(self.choose_client(), 2)
        time.sleep(0.4)

    def use_range_copies(self):
        """Copies between two files with unsynced writes of any local mount, which then reads the target."""
        time.sleep(2)
        if not self.is_mount or self.is_fragile:
            return
        locations = [path for c, path in self.workload.locations.items() if c not in self.workload.fragile_clients]
        writer_root = random.choice([path for path in locations if os.path.isdir(path)]) + self.workload.directory
        version = self.versions.start_version(self.client, COPIES)
        data = get_content(self.client, COPIES, version, COPY_FILE_SIZE)
        expected = bytearray(get_content(self.client, -COPIES, version, random.choice((1, MIB, COPY_FILE_SIZE))))
        source_offset, target_offset = random.choices((0, BLOCK_SIZE, MIB, 77), (4, 2, 2, 1), k=2)
        length = random.choice((5000, 4 * MIB, 8 * MIB + 1, 1 << 30))
        source_path, target_path = (f"/staging-{self.client}/copy-{name}" for name in ("source", "target"))
        with (
            open(writer_root + source_path, "wb", buffering=0) as source_writer,
            open(writer_root + target_path, "w+b", buffering=0) as target_writer,
            self.open_file(source_path) as source,
            self.open_file(target_path, os.O_RDWR) as target,
        ):
            self.write_fully(source_writer.write, data)
            self.write_fully(target_writer.write, expected)
            copied_size, count = 0, None
            while copied_size < length and count != 0:
                arguments = (length - copied_size, source_offset + copied_size, target_offset + copied_size)
                count = self.call("copy", os.copy_file_range, source.descriptor, target.descriptor, *arguments)
                copied_size += count
            data = data[source_offset:][:length]
            expected = expected.ljust(target_offset, b"\0")
            expected[target_offset : target_offset + len(data)] = data
            for descriptor in (target_writer.fileno(), target.descriptor):
                if self.call("read", os.pread, descriptor, 2 * COPY_FILE_SIZE, 0) != expected:
                    self.report("wrong", f"copy of {copied_size}/{length} bytes, {source_offset} to {target_offset}")

    def create_objects(self):
        super().create_objects()
        self.file_system.mkdir("/new")
        for path, size in (("/pages", PAGE_COUNT * BLOCK_SIZE), ("/modelled", 0), ("/locked", 8 * LOCK_COUNT)):
            with self.open_file(path, os.O_WRONLY | os.O_CREAT) as file:
                file.truncate(size)

    def check_everything(self):
        super().check_everything()
        with self.open_file("/pages") as file:
            for page in range(PAGE_COUNT):
                self.check_page("read", file.pread, page)
        with self.open_file("/modelled") as file:
            self.check_model("read", lambda: file.pread(MAX_MODEL_SIZE, 0))
        self.use_range_locks()
        for client in range(self.versions.client_count):
            self.check_new_files(client, 100)


class CacheWorkload(Workload):
    worker_class = CacheWorker

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.versions = Counters(self.counters.client_count)
        self.model = mmap.mmap(-1, MAX_MODEL_SIZE)
        self.model_size = memoryview(mmap.mmap(-1, 8)).cast("q")  # -1 during a change, and after one that failed.
        self.last_change = mmap.mmap(-1, 64)
        self.lock_values = memoryview(mmap.mmap(-1, 8 * LOCK_COUNT)).cast("q")


if __name__ == "__main__":
    sys.exit(run_on_one_of_many_machines(CacheWorkload))
