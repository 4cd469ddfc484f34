"""Every normal end of a process commits what it has written through the library, or reports the loss."""

import bz2
import gzip
import io
import lzma
import signal
import tarfile
import zipfile

import pytest
from harness import DCFS, MIB, import_package, run_command
from library_programs import compile_program, read_file, run_python, write_file

WORKER_PROGRAM = """
import dcfs, multiprocessing, sys, threading

def open_output(client):
    global output
    output = client.open("/output", "w")

def write_record(text):
    output.write(text)
    output.flush()

def write_after_main_thread():
    threading.main_thread().join()
    output.write("from a thread")

def run_worker(client):
    open_output(client)
    write_record("flushed, ")
    output.write("buffered, ")
    threading.Thread(target=write_after_main_thread).start()

if __name__ == "__main__":
    context, client = multiprocessing.get_context(sys.argv[1]), dcfs.Client()
    worker = context.Process(target=run_worker, args=[client])
    worker.start()
    worker.join()
    print(worker.exitcode, client.open("/output", "r").read())
    with context.Pool(1, open_output, [client]) as pool:
        pool.map(write_record, "pool")
    print(client.open("/output", "r").read())
"""

# The threads are joined by a destructor that runs after the exit handler of libdcfs.
CALLS_IN_PROGRESS_PROGRAM = r"""
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "dcfs/dcfs.hpp"

std::atomic<size_t> written_size;
struct Threads {
  ~Threads() {
    for (std::thread& thread : threads) thread.join();
    std::printf("%zu\n", written_size.load());
  }
  void start(auto function) {
    threads.emplace_back([function] {
      try {
        while (true) function();
      } catch (const dcfs::Error& error) {
        if (error.code().value() != ESHUTDOWN) std::abort();
      }
    });
  }
  std::vector<std::thread> threads;
} threads;

int main(int, char** arguments) {
  const auto* client = new dcfs::Client(arguments[1]);
  const auto* input = new dcfs::File(client->open("/input", O_RDONLY | O_DIRECT));
  const auto* output = new dcfs::File(client->open("/output", O_WRONLY | O_CREAT));
  input->flock(LOCK_EX);
  threads.start([=] { client->open("/input").flock(LOCK_EX); });
  threads.start([=] { dcfs::Client(arguments[1]).stat("/"); });
  threads.start([=] {
    std::vector<std::byte> buffer(16 << 20);
    input->pread(buffer, 0);
  });
  threads.start([=] { written_size += output->write(std::vector<std::byte>(1 << 20)); });
  while (written_size < (32 << 20)) usleep(1000);
}
"""

# The blocks take the memory that the destructors of the main thread's variables have freed.
LATE_CALL_PROGRAM = r"""
#include <cstdlib>

#include "dcfs/dcfs.hpp"

dcfs_client* client;
struct LateCaller {
  ~LateCaller() {
    std::vector<std::string> blocks;
    for (size_t size = 16; size < 1000; ++size) blocks.emplace_back(size, 'x');
    if (dcfs_mkdir(client, "/directory", 0777) != -ESHUTDOWN) std::abort();
    for (const std::string& block : blocks) {
      if (block.find_first_not_of('x') != std::string::npos) std::abort();
    }
  }
} late_caller;

int main(int, char** arguments) {
  dcfs::Client(arguments[1]).stat("/");
  if (dcfs_connect(arguments[1], &client) != 0) return 1;
  if (dcfs_rmdir(client, std::string(200, 'n').c_str()) != -ENOENT) return 1;
  return std::system(arguments[2]);
}
"""


@pytest.fixture
def client(cluster):
    with import_package().Client(cluster.config) as client:
        yield client


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_workers_commit_their_open_files(cluster, start_method):
    result = run_python(cluster, WORKER_PROGRAM, start_method)
    assert result.stdout.splitlines() == ["0 flushed, buffered, from a thread", "pool"], result.stderr


def test_exit_with_daemon_threads_in_calls_commits_open_files(cluster, client):
    source = """
import dcfs, threading
client = dcfs.Client()
log = client.open("/log", "w")
started = threading.Semaphore(0)
def call_repeatedly(path, log):
    while True:
        client.exists(path)
        started.release()
for path in "/log", "/absent":
    threading.Thread(target=call_repeatedly, args=[path, log], daemon=True).start()
for _ in range(100):
    started.acquire()
log.write("contents")
"""
    for _ in range(3):
        run_python(cluster, source)
        assert read_file(client, "/log") == b"contents"


def test_files_are_flushed_late_in_finalization(cluster, client):
    source = """
import atexit
atexit.register(lambda: log.write("second"))
import dcfs, sys
sys.excepthook = lambda *_: None
log = dcfs.Client().open("/log", "w")
log.write("first, ")
"""
    run_python(cluster, source)
    assert read_file(client, "/log") == b"first, second"


@pytest.mark.parametrize("ending", ["", "del log"], ids=["exit", "finalizer"])
def test_a_failed_write_of_an_unclosed_file_is_reported(cluster, client, ending):
    write_file(client, "/log", b"")
    client.truncate("/log", 1 << 62)
    result = run_python(cluster, f"import dcfs\nlog = dcfs.Client().open('/log', 'a')\nlog.write('x')\n{ending}")
    assert "/log" in result.stderr and "File too large" in result.stderr


def test_exit_ends_calls_in_progress_and_commits_acknowledged_writes(prepare_cluster, tmp_path):
    cluster = prepare_cluster()
    cluster.create("--drive-bandwidth", "10MiB")
    program = compile_program(CALLS_IN_PROGRESS_PROGRAM, tmp_path)
    with import_package().Client(cluster.config) as client:
        write_file(client, "/input", bytes(16 * MIB))
        written_size = int(run_command(program, cluster.config, timeout=60).stdout)
        assert client.stat("/output").st_size >= written_size >= 32 * MIB


def test_exit_uses_no_destroyed_variable(cluster, tmp_path):
    program = compile_program(LATE_CALL_PROGRAM, tmp_path)
    result = run_command(program, cluster.config, f"{DCFS} cluster down --dir {cluster.directory}", errors="replace")
    assert "dcfs.proto.CloseSession" in result.stderr


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_a_worker_commits_after_changing_the_start_method_or_a_late_import(cluster, client, start_method):
    source = """
import multiprocessing, sys, threading

def write_file(path):
    global file
    import dcfs
    file = dcfs.Client().open(path, "w")
    file.write("contents")

def change_start_method():
    multiprocessing.set_start_method("fork" if sys.argv[1] == "spawn" else "spawn", force=True)
    write_file("/changed")

def import_late():
    threading.Thread(target=lambda: (threading.main_thread().join(), write_file("/late"))).start()

if __name__ == "__main__":
    for function in change_start_method, import_late:
        worker = multiprocessing.get_context(sys.argv[1]).Process(target=function)
        worker.start()
        worker.join()
"""
    run_python(cluster, source, start_method)
    assert [read_file(client, path) for path in ("/changed", "/late")] == [b"contents"] * 2


def read_zip_member(data):
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        return archive.read(*archive.namelist())


def read_tar_member(data):
    with tarfile.open(fileobj=io.BytesIO(gzip.decompress(data))) as archive:
        return archive.extractfile("member").read()


@pytest.mark.parametrize("ending", ["worker", "handler"])
def test_exit_completes_text_files_and_compressors_of_any_origin(cluster, client, ending):
    source = """
import atexit, multiprocessing, sys, threading
files = []

class OpaqueCompressor:
    "Like that of the package zstandard, it is no IOBase, and has no attribute for its file."
    closed = False
    def __init__(self, file, mode):
        parts = []
        self.write, self.close = parts.append, lambda: (file.write(b"".join(parts)), parts.clear())
        self.readable = self.seekable = self.flush = lambda: False
        self.writable = lambda: True

def write_files():
    import dcfs.fsspec, fsspec, gzip, io, os, tarfile, zipfile
    file_system = fsspec.filesystem("dcfs")
    openers = [fsspec.open("dcfs:///text", "w"), fsspec.open("dcfs:///text.xz", "wt", compression="xz")]
    fsspec.compression.register_compression("opaque", OpaqueCompressor, [])
    openers += [fsspec.open(f"dcfs:///text.{name}", "wt", compression=name) for name in ("zip", "opaque")]
    files.extend(opener.open() for opener in openers)
    archives = [zipfile.ZipFile(file_system.client.open(path, "wb"), "w") for path in ("/closed.zip", "/open.zip")]
    archives[0].writestr("member", "contents")
    files.append(io.TextIOWrapper(file_system.open("/own-text.zip", "wb", compression="zip")))
    openers.append(fsspec.open("dcfs:///own-text.opaque", "wb", compression="opaque"))
    files.append(io.TextIOWrapper(openers[-1].open()))
    files.append(io.TextIOWrapper(archives[1].open("member", "w")))
    openers.append(fsspec.open("dcfs:///nested.zip", "wb", compression="zip"))
    archives.append(zipfile.ZipFile(openers[-1].open(), "w"))
    archives[-1].writestr("member", "contents")
    archives.append(tarfile.open(fileobj=file_system.client.open("/stream.tar.gz", "wb"), mode="w|gz"))
    member = tarfile.TarInfo("member")
    member.size = len("contents")
    archives[-1].addfile(member, io.BytesIO(b"contents"))
    files.append(file_system.open("/text.bz2", "w", compression="bz2"))
    files.append(gzip.open(file_system.client.open("/text.gz", "wb"), "wt"))
    files.append(io.TextIOWrapper(io.BufferedWriter(file_system.client.open_raw("/raw", os.O_CREAT | os.O_WRONLY))))
    for file in files:
        file.write("contents")
    files.extend([openers, archives])

if sys.argv[1] == "worker":
    worker = multiprocessing.get_context("fork").Process(target=write_files)
    worker.start()
    worker.join()
else:
    atexit.register(write_files)
    import dcfs.fsspec
    threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()
"""
    result = run_python(cluster, source, ending)
    decoders = {
        "/text": bytes,
        "/raw": bytes,
        "/text.xz": lzma.decompress,
        "/text.bz2": bz2.decompress,
        "/text.gz": gzip.decompress,
        **dict.fromkeys(["/text.opaque", "/own-text.opaque"], bytes),
        **dict.fromkeys(["/text.zip", "/own-text.zip", "/closed.zip", "/open.zip"], read_zip_member),
        "/nested.zip": lambda data: read_zip_member(read_zip_member(data)),
        "/stream.tar.gz": read_tar_member,
    }
    contents = {path: decode(read_file(client, path)) for path, decode in decoders.items()}
    assert contents == dict.fromkeys(decoders, b"contents"), result.stderr


FATAL_ERROR_PROGRAM = r"""
#include <unistd.h>

#include <latch>
#include <thread>

#include "dcfs/dcfs.hpp"

int main(int, char** arguments) {
  const auto* client = new dcfs::Client(arguments[1]);
  const auto* output = new dcfs::File(client->open("/output", O_WRONLY | O_CREAT));
  auto* started = new std::latch(1);
  std::thread([=] {
    try {
      client->stat("/");
      started->count_down();
      while (true) client->stat("/");
    } catch (const dcfs::Error&) {
      _exit(0);
    }
  }).detach();
  started->wait();
  output->write(std::vector<std::byte>(100'000));
}
"""


def test_exit_commits_before_another_thread_can_end_the_process_on_its_error(cluster, client, tmp_path):
    run_command(compile_program(FATAL_ERROR_PROGRAM, tmp_path), cluster.config, timeout=60)
    assert client.stat("/output").st_size == 100_000


PROTOBUF_SHUTDOWN_PROGRAM = r"""
#include <google/protobuf/stubs/common.h>

#include "dcfs/dcfs.hpp"

int main(int, char** arguments) {
  const dcfs::Client client(arguments[1]);
  const dcfs::File output = client.open("/output", O_WRONLY | O_CREAT);
  output.write(std::vector<std::byte>(1000));
  google::protobuf::ShutdownProtobufLibrary();
}
"""


def test_the_shutdown_of_protobuf_commits_open_files(cluster, client, tmp_path):
    run_command(compile_program(PROTOBUF_SHUTDOWN_PROGRAM, tmp_path, "-lprotobuf"), cluster.config, timeout=60)
    assert client.stat("/output").st_size == 1000


@pytest.mark.parametrize("start_method", ["forkserver", "spawn"])
def test_flush_commits_a_file_that_a_pool_worker_has_opened_at_its_import(cluster, client, start_method):
    source = """
import dcfs, multiprocessing, sys
log = dcfs.Client().open("/log", "a")

def write_record(text):
    print(text, end="", file=log, flush=True)

if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[1])
    context.set_forkserver_preload([])
    with context.Pool(1) as pool:
        pool.map(write_record, "pool")
"""
    run_python(cluster, source, start_method)
    assert read_file(client, "/log") == b"pool"


def test_the_standard_error_file_of_a_worker_gets_the_cause_of_its_exit(cluster):
    source = """
import dcfs, multiprocessing, sys

def run_worker(error):
    sys.stderr = client.open("/log", "w")
    print("started", file=sys.stderr)
    if error:
        raise error

client = dcfs.Client()
for is_daemonic in False, True:
    for error in None, RuntimeError("cause"), SystemExit("cause"):
        worker = multiprocessing.get_context("fork").Process(target=run_worker, args=[error], daemon=is_daemonic)
        worker.start()
        worker.join()
        print(worker.exitcode, client.open("/log", "r").read().split()[-1])
"""
    assert run_python(cluster, source).stdout.splitlines() == ["0 started", "1 cause", "1 cause"] * 2


def test_a_keyboard_interrupt_commits_a_file_that_a_daemon_thread_refers_to(cluster, client):
    source = """
import dcfs, threading
log = dcfs.Client().open("/log", "w")
threading.Thread(target=lambda log: threading.Event().wait(), args=[log], daemon=True).start()
log.write("contents")
raise KeyboardInterrupt
"""
    assert run_python(cluster, source, check=False).returncode == -signal.SIGINT
    assert read_file(client, "/log") == b"contents"


@pytest.mark.parametrize("ending", ["exception", "interrupt"])
def test_a_forked_worker_commits_although_it_cannot_join_its_threads(cluster, client, ending):
    source = """
import concurrent.futures, dcfs, multiprocessing, signal, sys, threading

def write_log():
    global log
    log = dcfs.Client().open("/log", "w")
    log.write("contents")

def fail():
    write_log()
    raise ValueError

def interrupt_main_thread():
    threading.main_thread().join()
    write_log()
    while True:
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        threading.Event().wait(0.01)

def raise_once(*_):
    signal.signal(signal.SIGUSR1, lambda *_: None)
    raise KeyboardInterrupt

def start_thread():
    signal.signal(signal.SIGUSR1, raise_once)
    threading.Thread(target=interrupt_main_thread).start()

def run_worker(function):
    worker = multiprocessing.get_context("fork").Process(target=function)
    worker.start()
    worker.join()

if sys.argv[1] == "exception":
    concurrent.futures.ThreadPoolExecutor().submit(run_worker, fail).result()
else:
    run_worker(start_thread)
"""
    run_python(cluster, source, ending)
    assert read_file(client, "/log") == b"contents"


@pytest.mark.parametrize("start_method", ["fork", "forkserver"])
def test_a_worker_commits_although_ctrl_c_interrupts_its_finalizers(cluster, client, start_method):
    source = """
import dcfs, multiprocessing.util, signal, sys

def write_log():
    global log
    log = dcfs.Client().open("/log", "w")
    log.write("contents")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    multiprocessing.util.Finalize(None, signal.raise_signal, [signal.SIGINT], exitpriority=100)

if __name__ == "__main__":
    multiprocessing.get_context(sys.argv[1]).Process(target=write_log).start()
"""
    assert "KeyboardInterrupt" in run_python(cluster, source, start_method).stderr
    assert read_file(client, "/log") == b"contents"


def test_a_worker_that_is_forked_after_the_finalizers_of_its_parent_commits(cluster, client):
    source = """
import atexit

@atexit.register
def run_worker():
    worker = multiprocessing.get_context("fork").Process(target=write_log)
    worker.start()
    worker.join()

def write_log():
    global log
    log = dcfs.Client().open("/log", "w")
    log.write("contents")

import dcfs, multiprocessing
"""
    assert "cannot flush" not in run_python(cluster, source).stderr
    assert read_file(client, "/log") == b"contents"


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_flush_commits_in_a_worker_that_its_executor_terminates_after_another_has_ended(cluster, client, start_method):
    source = """
import concurrent.futures, dcfs, multiprocessing, os, signal, sys

def run_worker(barrier):
    if is_writer := barrier.wait():
        log = dcfs.Client().open("/log", "w")
        print("contents", end="", file=log, flush=True)
    barrier.wait()
    signal.pause() if is_writer else os._exit(1)

if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[1])
    with concurrent.futures.ProcessPoolExecutor(2, context, run_worker, [context.Barrier(2)]) as executor:
        while not concurrent.futures.wait([future := executor.submit(int)], timeout=0.1).done:
            pass
        future.result()
"""
    assert "BrokenProcessPool" in run_python(cluster, source, start_method, check=False).stderr
    assert read_file(client, "/log") == b"contents"


def test_a_worker_can_flush_the_standard_output_file_of_the_worker_that_forked_it(cluster, client):
    source = """
import dcfs, multiprocessing, sys

def run_worker():
    sys.stdout = dcfs.Client().open("/log", "w")
    child = context.Process()
    child.start()
    child.join()
    print(child.exitcode)

context = multiprocessing.get_context("fork")
context.Process(target=run_worker).start()
"""
    run_python(cluster, source)
    assert read_file(client, "/log") == b"0\n"


def test_a_pending_signal_at_close_loses_no_buffer_of_a_worker(cluster, client):
    source = """
import _thread, dcfs, multiprocessing, operator, signal

def run_worker():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client = dcfs.Client()
    for mode in ("wb", "w+b", "w"):
        file = client.open(f"/{mode}", mode)
        file.write(b"record" if "b" in mode else "record")
        try:
            # No bytecode runs between the two calls, so the handler is still due when close() starts.
            list(map(operator.methodcaller("__call__"), [_thread.interrupt_main, file.close]))
        except KeyboardInterrupt:
            print(file.closed, flush=True)

multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
    assert run_python(cluster, source).stdout.split() == ["True"] * 3
    assert [read_file(client, f"/{mode}") for mode in ("wb", "w+b", "w")] == [b"record"] * 3


def test_a_destructor_can_write_after_a_spawned_worker_has_cleared_its_modules(cluster, client):
    source = """
import dcfs, multiprocessing, os, sys

class Log:
    def __init__(self, path, method_name):
        self.file = dcfs.Client().open(path, "w")
        self.file.write("header, ")
        self.method = getattr(self.file, method_name)

    def __del__(self):
        self.file.write("foot")
        self.method()
        self.file.write("er")

def run_worker():
    def open_logs(prefix):
        return [Log(f"/{prefix}-{name}", name) for name in ("flush", "tell", "writable")]

    sys.logs = open_logs("module")
    os.register_at_fork(before=open_logs("handler").copy)  # The interpreter releases it after the built-ins.

if __name__ == "__main__":
    multiprocessing.get_context("spawn").Process(target=run_worker).start()
"""
    result = run_python(cluster, source)
    contents = {name: read_file(client, f"/{name}") for name in client.listdir("/")}
    assert list(contents.values()) == [b"header, footer"] * 6, str(contents)
    assert result.stderr == ""


def test_a_worker_reports_its_buffered_write_to_an_inherited_file(cluster):
    source = """
import dcfs, multiprocessing
log = dcfs.Client().open("/log", "a")
worker = multiprocessing.get_context("fork").Process(target=lambda: log.write("record"))
worker.start()
worker.join()
"""
    result = run_python(cluster, source)
    assert "ValueError: I/O operation on closed file" in result.stderr


def test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated(cluster):
    source = """
import dcfs, io, multiprocessing, os, signal, time

def run_worker():
    log = io.TextIOWrapper(io.BufferedWriter(dcfs.Client().open_raw("/log", os.O_WRONLY | os.O_CREAT, 0o600)))
    print("record", end="", file=log, flush=True)
    signal.raise_signal(signal.SIGTERM)
    time.sleep(60)

worker = multiprocessing.get_context("fork").Process(target=run_worker)
worker.start()
worker.join()
assert worker.exitcode == -signal.SIGTERM
"""
    run_python(cluster, source)
    contents = (cluster.mount() / "log").read_bytes()
    assert contents == b"record"


TERMINATED_WORKER_PROGRAM = """
import dcfs, multiprocessing, os, signal, sys, time

def write_record(path):
    file = dcfs.Client().open_raw(path, os.O_WRONLY | os.O_CREAT, 0o600)
    file.write(b"record")
    return file

def run_worker(case):
    if case == "own_handler":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
    files = [write_record("/first")]
    if case == "restored_default":
        signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, signal.SIG_IGN))
    if case == "forked_child":
        if (child_id := os.fork()) == 0:
            signal.raise_signal(signal.SIGTERM)
            os._exit(0)
        assert os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]) == -signal.SIGTERM
    files.append(write_record("/second"))
    signal.raise_signal(signal.SIGTERM)
    time.sleep(60)

worker = multiprocessing.get_context("fork").Process(target=run_worker, args=[CASE])
worker.start()
worker.join()
print(worker.exitcode)
"""


@pytest.mark.parametrize("case", ["own_handler", "restored_default", "forked_child"])
def test_sigterm_keeps_its_effect_in_a_worker_that_has_written(cluster, case):
    result = run_python(cluster, f"CASE = {case!r}" + TERMINATED_WORKER_PROGRAM)
    assert int(result.stdout) == (7 if case == "own_handler" else -signal.SIGTERM)
    assert [path.read_bytes() for path in cluster.mount().iterdir()] == [b"record"] * 2


@pytest.mark.parametrize("next_step", ["call", "masked_call", "exit"])
def test_a_terminated_worker_returns_from_no_call_and_does_not_exit_normally(cluster, next_step):
    source = """
import dcfs, multiprocessing, os, signal

def run_worker():
    client = dcfs.Client()
    file = client.open_raw("/log", os.O_WRONLY | os.O_CREAT, 0o600)
    file.write(b"record")
    signal.raise_signal(signal.SIGTERM)
    if NEXT_STEP == "exit":
        return
    if NEXT_STEP == "masked_call":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    try:
        client.stat("/")
    finally:
        os.write(1, b"returned ")

for _ in range(10):
    worker = multiprocessing.get_context("fork").Process(target=run_worker)
    worker.start()
    worker.join()
    print(worker.exitcode, flush=True)
"""
    result = run_python(cluster, f"NEXT_STEP = {next_step!r}" + source)
    assert result.stdout.splitlines() == [str(-signal.SIGTERM)] * 10
    assert (cluster.mount() / "log").read_bytes() == b"record"
