"""Open bugs of the library."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, import_package, run_command
from library_programs import compile_program, run_python


@pytest.mark.xfail(
    strict=True, reason="a fork() that takes over 3 s renews no lease, so another client can take the process's lock"
)
def test_a_slow_fork_keeps_the_locks_of_the_parent(cluster):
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


@pytest.mark.xfail(strict=True, reason="an allocation that fails on a thread of libdcfs aborts the process")
def test_a_client_survives_an_exhausted_heap(cluster, tmp_path):
    source = r"""
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>

#include "dcfs/dcfs.hpp"

int main(int, char** arguments) {
  mallopt(M_ARENA_MAX, 1);
  const dcfs::Client client(arguments[1]);
  rlimit limit{4096, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &limit);
  for (int round = 0; round < 300; ++round, usleep(10'000)) {
    for (size_t size = 1024; size > 0; size -= 8) {
      while (void* volatile block = std::malloc(size)) static_cast<void>(block);
    }
  }
  limit.rlim_cur = RLIM_INFINITY;
  setrlimit(RLIMIT_DATA, &limit);
  client.stat("/");
}
"""
    run_command(compile_program(source, tmp_path), cluster.config, timeout=60)


@pytest.mark.xfail(strict=True, reason="another client's stat waits until a long libdcfs append is stored entirely")
def test_a_long_append_delays_another_client_by_at_most_20_seconds(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "1MiB")
    package = import_package()
    with (
        package.Client(cluster.config) as writer,
        package.Client(cluster.config) as reader,
        writer.open("/log", "ab", buffering=0) as file,
        ThreadPoolExecutor(1) as pool,
    ):
        append = pool.submit(file.write, bytes(320 * MIB))
        size = 0
        while size < 320 * MIB:
            start_time = time.monotonic()
            size = reader.stat("/log").st_size
            assert time.monotonic() - start_time < 20
            if append.done():
                append.result()
