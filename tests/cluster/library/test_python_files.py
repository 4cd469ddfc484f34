"""The files and calls of the Python package, compared with open() and os, and with threads, signals and fork()."""

import concurrent.futures
import gc
import gzip
import io
import os
import pickle
import re
import sys
import threading

import pytest
from harness import MIB, import_package
from library_programs import read_file, run_python, write_file
from system_calls import requires_root, run_as_process_1, run_in_child

APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@pytest.fixture
def client(cluster):
    with import_package().Client(cluster.config) as client:
        yield client


def get_outcome(function, *arguments, **options):
    try:
        return function(*arguments, **options)
    except ValueError:
        return ValueError
    except (LookupError, OSError) as error:
        return type(error)


@pytest.mark.filterwarnings("ignore:GzipFile was opened for writing")
def test_open_agrees_with_the_built_in(client, tmp_path):
    def use_file(open_file, path, mode, options):
        with open_file(path, mode, **options) as file:
            results = [file.mode, file.name == path, file.tell()]
            data = b"a\r\nb\n" if "b" in mode else "a\r\n\xe9\n"
            if file.writable():
                results.append(file.write(data))
            with open_file(path, "rb") as reader:
                results.append(reader.read())
            if file.readable():
                results += [file.seek(0), file.readline(), file.read()]
        return [*results, file.closed, get_outcome(file.tell), get_outcome(file.flush)]

    def run_case(open_file, path, mode, options):
        with open_file(path, "wb") as file:
            file.write(b"old\r\n\xff")
        outcome = get_outcome(use_file, open_file, path, mode, options)
        with open_file(path, "rb") as file:
            # The built-in truncates the file before it refuses some arguments.
            return outcome if outcome is ValueError else (outcome, file.read())

    for mode in ["r", "w", "a", "xb", "r+", "a+", "rb", "wb", "ab", "r+b", "w+b", "rw", "wbt"]:
        for options in [
            {},
            {"buffering": 0},
            {"buffering": 2},
            {"newline": ""},
            {"encoding": "ascii", "errors": "ignore"},
        ]:
            assert run_case(client.open, "/file", mode, options) == run_case(open, f"{tmp_path}/file", mode, options)
    options = {"buffering": 1}
    assert run_case(client.open, "/file", "w", options) == run_case(open, f"{tmp_path}/file", "w", options)
    assert run_case(client.open, "/file", "w", {"encoding": "unknown"}) == (LookupError, b"old\r\n\xff")
    with client.open("/file", "wb") as file, gzip.GzipFile(fileobj=file) as archive:
        archive.write(b"data")
    assert gzip.decompress(read_file(client, "/file")) == b"data"


def test_the_name_of_a_buffered_writer_is_no_local_path(client):
    """pandas' to_parquet() ignores a BufferedWriter whose name is a str or bytes, and opens that path on the host."""
    with (
        client.open("/file.parquet", "wb") as file,
        io.BufferedWriter(client.open_raw("/raw", APPEND_FLAGS)) as own_buffer,
    ):
        assert not any(isinstance(writer.name, str | bytes) for writer in (file, own_buffer))
        assert (str(file.name), os.path.basename(file.name)) == ("/file.parquet", "file.parquet")
        assert file.name.endswith(".parquet") and client.exists(file.name)
        assert (f"{file.name:>14}", type(pickle.loads(pickle.dumps(file.name)))) == (" /file.parquet", str)


def test_calls_agree_with_os(client, tmp_path):
    def run_calls(module, root):
        module.makedirs(f"{root}/a/b/.")
        module.symlink("absent", f"{root}/a/link")
        module.utime(f"{root}/a/b", (-1.5, 1234.25))
        status = module.stat(f"{root}/a/b")
        with pytest.raises(FileNotFoundError) as failure:
            module.rename(f"{root}/source", f"{root}/target")
        assert (failure.value.filename, failure.value.filename2) == (f"{root}/source", f"{root}/target")
        return [
            (status.st_atime_ns, status.st_mtime_ns),
            sorted(module.listdir(f"{root}/a".encode())),
            module.readlink(f"{root}/a/link".encode()),
            get_outcome(module.stat, "a\0b"),
            get_outcome(module.makedirs, f"{root}/a/link", exist_ok=True),
        ]

    assert run_calls(client, "") == run_calls(os, tmp_path)


def test_threads_share_the_position_of_a_raw_file(client):
    records = [b"%07d\n" % index for index in range(8000)]
    with client.open_raw("/file", os.O_RDWR | os.O_CREAT) as file, concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(file.write, records))
        assert file.seek(0, os.SEEK_END) == 8 * len(records) and file.seek(0) == 0
        assert sorted(pool.map(file.read, [8] * len(records))) == records


def test_an_exception_from_a_signal_handler_repeats_no_write(cluster, client):
    source = """
import dcfs, itertools, signal
signal.signal(signal.SIGALRM, signal.default_int_handler)
client = dcfs.Client()
for index in range(20):
    with client.open(f"/{index}", "ab") as file:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.01)
            for record in itertools.count():
                file.write(b"%d\\n" % record)
                file.flush()
        except KeyboardInterrupt:
            pass
"""
    run_python(cluster, source)
    for index in range(20):
        records = list(map(int, read_file(client, f"/{index}").split()))
        assert records == list(range(len(records)))


def test_transfers_run_no_bytecode_in_which_a_signal_handler_could_raise(client):
    file, function_names = client.open("/file", "a+b"), []
    gc.disable()
    sys.setprofile(lambda frame, event, _: event == "call" and function_names.append(frame.f_code.co_name))
    try:
        file.write(b"contents")
        file.flush()
        file.read()
        file.read(1)
        file.close()
    finally:
        sys.setprofile(None)
        gc.enable()
    assert function_names == []


def test_a_long_append_is_contiguous(client):
    is_finished = threading.Event()

    def append_small_records():
        with client.open_raw("/file", APPEND_FLAGS) as file:
            while not is_finished.wait(0.001):
                file.write(b"s")

    with concurrent.futures.ThreadPoolExecutor() as pool, client.open_raw("/file", APPEND_FLAGS) as file:
        task = pool.submit(append_small_records)
        try:
            file.write(b"L" * 130 * MIB)
        finally:
            is_finished.set()
        task.result()
    assert [match.end() - match.start() for match in re.finditer(b"L+", read_file(client, "/file"))] == [130 * MIB]


def test_a_file_in_a_reference_cycle_is_flushed(client):
    cycle = [client.open("/file", "wb")]
    cycle.append(cycle)
    cycle[0].write(b"contents")
    del cycle
    gc.collect()
    assert read_file(client, "/file") == b"contents"


def test_a_forked_child_reads_the_inode_that_the_parent_opened(cluster, client):
    for name in "closed", "renamed", "replaced":
        write_file(client, name, b"contents")
    write_file(client, "new", b"other contents")
    with import_package().Client(cluster.config) as other_client:
        files = [other_client.open_raw("closed"), client.open_raw("renamed"), client.open_raw("replaced")]
    client.rename("renamed", "archived")
    client.rename("new", "replaced")
    assert [file.read(3) for file in files] == [b"con"] * len(files)
    assert run_in_child(lambda: [file.read() for file in files]) == [b"tents"] * len(files)
    for file in files:
        assert file.read() == b"tents"
        file.close()


@requires_root
def test_a_forked_child_with_the_process_id_of_its_ancestor_reopens_a_file(client):
    def read_in_descendant():
        with client.open_raw("file") as file:
            return os.getpid(), *run_as_process_1(lambda: (os.getpid(), file.read()))

    write_file(client, "file", b"contents")
    assert run_as_process_1(read_in_descendant) == (1, 1, b"contents")


def test_a_forked_child_has_none_of_the_sockets_of_its_parent(cluster):
    source = """
import contextlib, dcfs, os
def count_sockets():
    count = 0
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            count += int(name) > 2 and os.readlink(f"/proc/self/fd/{name}").startswith("socket:")
    return count
client = dcfs.Client()
assert count_sockets() > 0
if (process_id := os.fork()) == 0:
    os._exit(min(count_sockets(), 1))
assert os.waitpid(process_id, 0)[1] == 0
client.mkdir("/directory")
"""
    run_python(cluster, source)
