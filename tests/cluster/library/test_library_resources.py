"""libdcfs at the limits of its process, and with a full read queue."""

import collections
import ctypes
import os
import random
import shutil
import signal
import threading
from pathlib import Path

import pytest
from c_library import Completion, ReadRequest, connect_client, load_library, open_file
from harness import KIB, LIBRARY, MIB, import_package, make_data, run_command, wait_until
from library_programs import compile_program, read_file, run_python, write_file
from system_calls import NOBODY, requires_root

MAX_QUEUE_DEPTH = 65536


@pytest.fixture
def client(cluster):
    with import_package().Client(cluster.config) as client:
        yield client


def test_connect_returns_emfile_at_the_descriptor_limit(cluster):
    source = """
import dcfs, errno, os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
used_count = len(os.listdir("/proc/self/fd")) - 1
descriptors = [os.dup(2) for _ in range(128 - used_count)]
for free_count in range(13):
    try:
        dcfs.Client()
        raise SystemExit(f"connected with {free_count} descriptors")
    except OSError as error:
        assert error.errno == errno.EMFILE, (free_count, error)
    os.close(descriptors.pop())
for descriptor in descriptors:
    os.close(descriptor)
dcfs.Client().mkdir("/directory")
"""
    run_python(cluster, source)


@requires_root
def test_a_connected_client_needs_no_further_thread(cluster, client):
    source = f"""
import dcfs, os, resource, sys
os.setuid({NOBODY})
file = dcfs.Client(sys.argv[1]).open("/file", "wb")
resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
try:
    dcfs.Client(sys.argv[1])
    raise SystemExit("connected without a thread")
except BlockingIOError:
    pass
file.write(bytes(64 << 20))
file.close()
"""
    client.chmod("/", 0o777)
    run_python(cluster, source, cluster.copy_client_config(NOBODY))
    assert client.stat("/file").st_size == 64 * MIB


def test_a_client_stays_within_the_address_space_limit(cluster, client):
    source = """
import dcfs, errno, mmap, os, resource
resource.setrlimit(resource.RLIMIT_AS, (10**9, 10**9))
huge_record = mmap.mmap(-1, 400 << 20)
with dcfs.Client().open_raw("/file", os.O_CREAT | os.O_RDWR | os.O_APPEND) as file:
    try:
        file.write(huge_record)
        raise SystemExit("a second copy of the record was allocated")
    except OSError as error:
        assert error.errno == errno.ENOMEM, error
    huge_record.close()
    for _ in range(256):
        file.write(bytes(1 << 20))
    file.fsync()
    file.seek(0)
    while file.read(1 << 20):
        pass
"""
    run_python(cluster, source)
    assert client.stat("/file").st_size == 256 * MIB


def test_a_dropped_client_releases_the_gil_while_it_disconnects(cluster):
    clients = [import_package().Client(cluster.config)]
    clients[0].mkdir("/directory")
    process_ids = [server["pids"][0] for server in cluster.get_servers()]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        thread = threading.Thread(target=clients.clear)
        thread.start()
        wait_until(lambda: not clients)
        thread.join(0.2)
        assert thread.is_alive()
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    thread.join()


def read_peak_resident_size():
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) * KIB


def test_a_queue_of_the_maximum_depth_completes_every_read(cluster, client):
    data, size, count = make_data(64 * MIB, 0), 4 * KIB, MAX_QUEUE_DEPTH
    write_file(client, "/file", data)
    library, queue = load_library(), ctypes.c_void_p()
    native_client = connect_client(library, cluster.config)
    file = open_file(library, native_client, b"/file", os.O_RDONLY | os.O_DIRECT)
    assert library.dcfs_create_read_queue(native_client, count, ctypes.byref(queue)) == 0
    buffer, completions = ctypes.create_string_buffer(count * size), (Completion * count)()
    offsets = random.Random(0).choices(range(0, len(data), size), k=count)
    requests = (ReadRequest * count)(
        *(ReadRequest(file, ctypes.addressof(buffer) + index * size, size, offsets[index]) for index in range(count))
    )
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    initial_size = read_peak_resident_size()
    assert library.dcfs_submit_reads(queue, requests, count) == 0
    assert library.dcfs_wait_for_reads(queue, completions, count, count, -1) == count
    # The buffers, the completed reads, and half as much again.
    assert read_peak_resident_size() - initial_size < 3 * count * size
    assert library.dcfs_destroy_read_queue(queue) == library.dcfs_close(file) == 0
    assert library.dcfs_disconnect(native_client) == 0
    assert collections.Counter(completion.result for completion in completions) == {size: count}
    assert all(
        buffer[index * size : (index + 1) * size] == data[offset : offset + size]
        for index, offset in enumerate(offsets)
    )


def exhaust_heap(cluster, tmp_path, duration_seconds, has_waiting_call=False, sleep_seconds=0, check=True):
    source = r"""
#include <fcntl.h>
#include <malloc.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "dcfs/dcfs.hpp"

int main(int, char** arguments) {
  mallopt(M_ARENA_MAX, 1);
  const dcfs::Client client(arguments[1]);
  if (std::atoi(arguments[3]) != 0) {
    dcfs_client* other = nullptr;
    dcfs_file* files[2];
    if (dcfs_connect(arguments[1], &other) != 0) return 1;
    for (dcfs_file*& file : files) dcfs_open(other, "/lock", O_CREAT | O_RDWR, 0600, &file);
    if (dcfs_flock(files[0], LOCK_EX) != 0) return 1;
    std::thread(dcfs_flock, files[1], LOCK_EX).detach();
    sleep(1);
  }
  rlimit limit{4096, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &limit);
  for (int round = 0; round < 100 * std::atoi(arguments[2]); ++round, usleep(10'000)) {
    for (size_t size = 1024; size > 0; size -= 8) {
      while (void* volatile block = std::malloc(size)) static_cast<void>(block);
    }
  }
  sleep(std::atoi(arguments[4]));
  limit.rlim_cur = RLIM_INFINITY;
  setrlimit(RLIMIT_DATA, &limit);
  client.stat("/");
}
"""
    return run_command(
        compile_program(source, tmp_path),
        cluster.config,
        str(duration_seconds),
        str(int(has_waiting_call)),
        str(sleep_seconds),
        check=check,
        timeout=120,
    )


def test_a_client_survives_an_exhausted_heap(cluster, tmp_path):
    exhaust_heap(cluster, tmp_path, duration_seconds=3)


@pytest.mark.slow
def test_a_client_survives_a_heap_that_stays_exhausted(cluster, tmp_path):
    exhaust_heap(cluster, tmp_path, duration_seconds=30)


def test_a_client_survives_a_heap_that_stays_exhausted_during_a_call(cluster, tmp_path):
    exhaust_heap(cluster, tmp_path, duration_seconds=30, has_waiting_call=True)


SINGLE_THREAD_PROGRAM = r"""
#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "dcfs/dcfs.h"

void exhaust_heap() {
  for (size_t size = 1024; size > 0; size -= 8) {
    while (void* volatile block = std::malloc(size)) static_cast<void>(block);
  }
}

int main(int, char** arguments) {
  mallopt(M_ARENA_MAX, 1);
  dcfs_client* client = nullptr;
  dcfs_read_queue* queue = nullptr;
  dcfs_file* files[2];
  if (dcfs_connect(arguments[1], &client) != 0 || dcfs_create_read_queue(client, 1, &queue) != 0) return 1;
  for (const int index : {0, 1}) {
    dcfs_open(client, index == 0 ? "/closed" : "/open", O_CREAT | O_WRONLY, 0644, &files[index]);
    if (dcfs_write(files[index], "data", 4) != 4) return 2;
  }
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  const rlimit limit{page_count * getpagesize(), RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
  exhaust_heap();
  static char block[4096];
  if (dcfs_pwrite(files[0], block, sizeof(block), 4) != sizeof(block) || dcfs_ftruncate(files[0], 4) != 0) return 5;
  exhaust_heap();
  if (dcfs_close(files[0]) != 0) return 3;
  exhaust_heap();
  if (dcfs_destroy_read_queue(queue) != 0) return 4;
  exhaust_heap();
  if (fork() == 0) _exit(0);
  wait(nullptr);
  exhaust_heap();
}
"""


def test_a_single_thread_can_close_fork_and_exit_with_an_exhausted_heap(cluster, client, tmp_path):
    run_command(compile_program(SINGLE_THREAD_PROGRAM, tmp_path), cluster.config, timeout=60)
    assert read_file(client, "/closed") == read_file(client, "/open") == b"data"


def test_a_call_gives_enomem_whichever_of_its_allocations_fails(cluster, tmp_path):
    source = r"""
#include <fcntl.h>

#include <cerrno>
#include <cstdlib>
#include <new>

#include "dcfs/dcfs.hpp"

thread_local int remaining_count = -1;

void* operator new(size_t size) {
  if (remaining_count == 0) throw std::bad_alloc();
  if (remaining_count > 0) --remaining_count;
  return std::malloc(size);
}

bool succeeds_after_enomem(auto call) {
  for (int count = 0;; ++count) {
    remaining_count = count;
    const auto result = call();
    remaining_count = -1;
    if (result != -ENOMEM) return result >= 0 && count > 0;
  }
}

int main(int, char** arguments) {
  const dcfs::Client client(arguments[1]);
  const dcfs::File file = client.open("/file", O_CREAT | O_RDWR);
  struct stat status;
  char byte = 0;
  if (!succeeds_after_enomem([&] { return dcfs_stat(client.get(), "/", &status); })) return 1;
  if (!succeeds_after_enomem([&] { return dcfs_pwrite(file.get(), "x", 1, 0); })) return 2;
  if (!succeeds_after_enomem([&] { return dcfs_pread(file.get(), &byte, 1, 0); })) return 3;
  return byte == 'x' ? 0 : 4;
}
"""
    run_command(compile_program(source, tmp_path), cluster.config, timeout=60)


def test_a_client_survives_a_failed_allocation_in_openssl(cluster, tmp_path):
    source = r"""
#include <openssl/crypto.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

#include "dcfs/dcfs.hpp"

std::atomic<int> remaining_count = -1;

void* allocate(size_t size, const char*, int) {
  if (remaining_count-- != 0) return std::malloc(size);
  errno = ENOMEM;
  return nullptr;
}

int main(int, char** arguments) {
  if (CRYPTO_set_mem_functions(allocate, nullptr, nullptr) != 1) return 1;
  const dcfs::Client client(arguments[1]);
  remaining_count = std::atoi(arguments[2]);
  return dcfs_write_file(client.get(), "/file", "data", 4, 0, 0644) != 0 || remaining_count >= 0;
}
"""
    program = compile_program(source, tmp_path, "-lcrypto")
    for allocation_index in range(4):
        run_command(program, cluster.config, allocation_index, timeout=60)


def test_a_slow_fork_keeps_the_locks_of_the_parent(cluster):
    # The manager spreads the leaders once after its start, and a new leader does not know of a fork in progress.
    wait_until(lambda: len(cluster.get_status()["metadata"]["leader_servers"]) == 3)
    # A fork handler that runs after those of libdcfs stands in for copying the page tables of 70 GiB.
    source = """
import ctypes, dcfs, fcntl, os, subprocess, sys

CONTENDER = '''
import contextlib, dcfs, fcntl, time
file = dcfs.Client().open_raw("/lock")
for _ in range(50):
    with contextlib.suppress(BlockingIOError):
        file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
    time.sleep(0.1)
'''
handler = ctypes.CFUNCTYPE(None)(lambda: subprocess.run([sys.executable, "-c", CONTENDER]).check_returncode())
ctypes.CDLL(None)["__register_atfork"](handler, None, None, None)
with dcfs.Client().open_raw("/lock", os.O_CREAT | os.O_RDWR) as file:
    file.flock(fcntl.LOCK_EX)
    if os.fork() == 0:
        os._exit(0)
    file.write(b"record")
"""
    run_python(cluster, source)


# The resolver stalls an event loop just before it reads the known hosts, and then blocks a lookup for good.
FORK_DURING_LOOKUP_PROGRAM = r"""
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>

#include "dcfs/dcfs.hpp"

std::atomic<bool> stalls_loop, blocks_lookup;

extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  const bool is_numeric = hints->ai_flags & AI_NUMERICHOST;
  if ((is_numeric ? stalls_loop : blocks_lookup).exchange(false)) is_numeric ? sleep(1) : pause();
  return reinterpret_cast<decltype(getaddrinfo)*>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}

int main(int, char** arguments) {
  const dcfs::Client client(arguments[1]);
  for (std::atomic<bool>* trigger : {&stalls_loop, &blocks_lookup}) {
    *trigger = true;
    std::thread([=] {
      dcfs_client* other = nullptr;
      dcfs_connect(arguments[1], &other);
    }).detach();
    while (*trigger) usleep(1000);
    const auto start_time = std::chrono::steady_clock::now();
    if (fork() == 0) _exit(0);
    std::printf("%f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  }
  std::fflush(stdout);
  _exit(0);
}
"""


def test_fork_returns_during_the_lookup_of_a_host_name_and_first_waits_for_it(cluster, tmp_path):
    config = cluster.config.with_name("named.toml")
    config.write_text(cluster.config.read_text().replace("127.0.0.1:", "localhost:"))
    output = run_command(compile_program(FORK_DURING_LOOKUP_PROGRAM, tmp_path), config, timeout=60).stdout
    assert float(output.split()[1]) >= 0.5


def test_an_application_can_have_its_own_schema_of_the_same_name(cluster, tmp_path):
    (tmp_path / "proto").mkdir()
    (tmp_path / "proto/metadata.proto").write_text('syntax = "proto3"; package training; message Checkpoint {}')
    run_command("protoc", "--cpp_out=.", "proto/metadata.proto", cwd=tmp_path)
    source = """
#include "dcfs/dcfs.hpp"
#include "proto/metadata.pb.cc"

int main(int, char** arguments) { dcfs::Client(arguments[1]).stat("/"); }
"""
    run_command(compile_program(source, tmp_path, f"-I{tmp_path}", "-lprotobuf"), cluster.config)


def test_a_process_can_load_two_copies_of_the_library(cluster, client, tmp_path):
    source = """
import ctypes, dcfs, fcntl, os, sys
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.dcfs_connect(None, ctypes.byref(client)) == 0
assert library.dcfs_open(client, b"/file", os.O_CREAT | os.O_WRONLY, 0o644, ctypes.byref(file)) == 0
assert library.dcfs_flock(file, fcntl.LOCK_EX) == 0
assert library.dcfs_write(file, b"first", ctypes.c_size_t(5)) == 5
if os.fork() == 0:
    dcfs.Client().mkdir("/child")
    os._exit(0)
with dcfs.Client() as other:
    assert other.open("/file").read() == b"first"
assert os.wait()[1] == 0
assert library.dcfs_write(file, b" last", ctypes.c_size_t(5)) == 5
"""
    run_python(cluster, source, shutil.copy(LIBRARY, tmp_path))
    assert read_file(client, "/file") == b"first last"


def test_a_daemon_can_redirect_its_closed_standard_streams_after_connecting(cluster):
    source = """
import dcfs, os
os.closerange(0, 3)
client = dcfs.Client()
null_descriptor = os.open("/dev/null", os.O_RDWR)
for descriptor in range(3):
    os.dup2(null_descriptor, descriptor)
client.write_file("/file", b"contents")
assert client.stat("/file").st_size == 8
"""
    run_python(cluster, source)
