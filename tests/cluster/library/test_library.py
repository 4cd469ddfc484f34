"""libdcfs through its C API, its C++ wrapper and its Python package."""

import concurrent.futures
import ctypes
import errno
import fcntl
import os
import pickle
import random
import signal
import subprocess
import sys
import threading
import time
import zipfile

import pytest
from c_library import Completion, ReadRequest, connect_client, load_library, open_file
from harness import BUILD_DIRECTORY, LIBRARY, MIB, PACKAGE_PATH, import_package, make_data, run_command
from system_calls import expect_errno, run_in_child, run_in_children, try_lock


@pytest.fixture
def client(cluster):
    with import_package().Client(cluster.config) as client:
        yield client


def write_file(client, path, data):
    with client.open(path, "wb") as file:
        file.write(data)


def test_only_the_c_api_is_exported():
    lines = run_command("nm", "--dynamic", "--defined-only", "--format=just-symbols", LIBRARY).stdout.split()
    assert "dcfs_open@@DCFS_1" in lines
    assert [line for line in lines if not line.lower().startswith("dcfs_")] == []


@pytest.mark.smoke
def test_c_and_cpp_examples_copy_a_file(cluster):
    def run_example(name, path, **options):
        environment = os.environ | {"DCFS_CONFIG": str(cluster.config)}
        return subprocess.run([BUILD_DIRECTORY / "bin" / name, path], env=environment, capture_output=True, **options)

    data = make_data(37 * MIB + 5, 0)
    run_example("example_copy_in", "/file", input=data, check=True)
    assert run_example("example_copy_out", "file", check=True).stdout == data
    assert (cluster.mount() / "file").read_bytes() == data
    assert b"/missing/file: 'missing' does not exist" in run_example("example_copy_out", "/missing/file").stderr


def test_read_error_names_the_hard_descriptor_limit(cluster, client):
    write_file(client, "/file", make_data(32 * MIB, 0))
    program = f"""
import os, resource, dcfs
file = dcfs.Client({str(cluster.config)!r}).open("/file", "rb")
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
try:
    file.read()
except OSError as error:
    print(error, flush=True)
os._exit(0)
"""
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_PATH)}
    reader = subprocess.run([sys.executable, "-c", program], env=environment, stdout=subprocess.PIPE, text=True)
    assert "limit of 3 open files" in reader.stdout


def test_c_api_rejects_bad_input_and_inherited_objects(cluster):
    library = load_library()
    output = ctypes.c_void_p()
    assert library.dcfs_connect(b"/missing.toml", ctypes.byref(output)) == -errno.ENOENT
    assert b"/missing.toml" in library.dcfs_get_error_message()
    client = connect_client(library, cluster.config)
    file = open_file(library, client, b"file", os.O_CREAT | os.O_RDWR)
    buffer = ctypes.create_string_buffer(8)
    assert library.dcfs_write(file, b"contents", 8) == 8
    assert library.dcfs_pread(file, None, 8, 0) == library.dcfs_pread(file, buffer, 8, -1) == -errno.EINVAL
    assert library.dcfs_mkdir(client, None, 0) == -errno.EINVAL
    assert library.dcfs_fsync(None) == -errno.EBADF
    assert library.dcfs_pwrite(file, buffer, 8, 1 << 62) == -errno.EFBIG

    assert library.dcfs_create_read_queue(client, 0, ctypes.byref(output)) == -errno.EINVAL
    assert library.dcfs_create_read_queue(client, 2, ctypes.byref(output)) == 0
    queue, completions = output, (Completion * 3)()
    requests = (ReadRequest * 3)(*[ReadRequest(file, ctypes.addressof(buffer), 8, 3, 77)] * 3)
    assert library.dcfs_submit_reads(queue, requests, 3) == -errno.EAGAIN
    assert library.dcfs_wait_for_reads(queue, completions, 1, 3, -1) == 0
    assert library.dcfs_submit_reads(queue, requests, 2) == 0
    assert library.dcfs_wait_for_reads(queue, completions, 3, 3, -1) == 2
    assert (completions[1].user_data, completions[1].result, buffer.value) == (77, 5, b"tents")
    assert library.dcfs_submit_reads(queue, requests, 2) == 0

    def use_inherited_objects():
        assert library.dcfs_pread(file, buffer, 8, 0) == library.dcfs_close(file) == -errno.ECHILD
        assert library.dcfs_destroy_read_queue(queue) == library.dcfs_disconnect(client) == -errno.ECHILD
        assert b"fork" in library.dcfs_get_error_message()

    run_in_child(use_inherited_objects)
    assert library.dcfs_destroy_read_queue(queue) == library.dcfs_disconnect(client) == 0
    assert library.dcfs_pread(file, buffer, 8, 0) == 8
    assert library.dcfs_close(file) == 0


def test_exit_commits_buffered_writes(cluster, client):
    script = """
import ctypes, os, sys, dcfs
file = dcfs.Client(sys.argv[1]).open_raw("file", os.O_CREAT | os.O_WRONLY)
file.write(b"contents")
ctypes.CDLL(None).exit(0)
"""
    run_command(sys.executable, "-c", script, cluster.config, env={"PYTHONPATH": str(PACKAGE_PATH)}, timeout=30)
    with client.open("file") as file:
        assert file.read() == b"contents"


def test_python_files_are_coherent_with_a_mount(cluster, client):
    mount = cluster.mount()
    client.makedirs("/a/b")
    with client.open("/a/b/\udcff", "w+") as file:
        file.write("line é\n")
        file.flush()
        assert (mount / "a/b/\udcff").read_text() == "line é\n"
    assert client.listdir("a/b") == ["\udcff"]
    client.symlink("/a/b", "a/absolute")
    client.symlink("../b/../../../a/absolute/", "a/b/relative")
    status, expected = client.stat("a/b/relative/\udcff"), (mount / "a/b/\udcff").stat()
    assert (status.st_ino, status.st_mtime, status.st_blocks) == (
        expected.st_ino,
        expected.st_mtime,
        expected.st_blocks,
    )
    assert client.statvfs().f_blocks == os.statvfs(mount).f_blocks
    with expect_errno(errno.EINVAL):
        client.stat("a\0b")

    with client.open("archive.zip", "wb") as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("member", make_data(9 * MIB, 0))
    assert zipfile.ZipFile(mount / "archive.zip").read("member") == make_data(9 * MIB, 0)
    with client.open_raw("archive.zip") as file, open(mount / "archive.zip", "rb") as other:
        file.flock(fcntl.LOCK_EX)
        assert not try_lock(lambda: fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB))
        file.close()
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(ValueError):
            file.read(1)


def test_threads_and_batches_read_the_right_bytes_after_two_servers_die(cluster, client):
    data = make_data(20 * MIB, 0)
    write_file(client, "file", data)
    cluster.kill_servers(3, 7)

    def read_ranges(file, seed):
        generator = random.Random(seed)
        sizes = [generator.randrange(generator.choice([2, 5000, 5000, 200_000])) for _ in range(300)] + [9 * MIB]
        requests = [(file, bytearray(size), generator.randrange(21 * MIB)) for size in sizes]
        for (_, buffer, offset), count in zip(requests, client.read_batch(requests), strict=True):
            assert buffer[:count] == data[offset : offset + len(buffer)] == file.pread(len(buffer), offset)

    with client.open_raw("file") as cached, client.open_raw("file", os.O_DIRECT) as direct:
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(read_ranges, [cached, direct] * 3, range(6)))
        with pytest.raises(BufferError):
            client.read_batch([(cached, b"immutable", 0)])


def test_blocked_call_releases_the_gil(cluster, client):
    write_file(client, "file", b"")
    with client.open_raw("file") as holder, client.open_raw("file") as contender:
        holder.flock(fcntl.LOCK_EX)
        start = time.monotonic()
        threading.Timer(0.2, holder.flock, [fcntl.LOCK_UN]).start()
        contender.flock(fcntl.LOCK_EX)
        assert time.monotonic() - start >= 0.2


def test_client_and_read_only_files_survive_fork_under_load(client):
    data = make_data(4 * MIB, 0)
    write_file(client, "file", data)
    is_finished = threading.Event()
    with client.open_raw("file", os.O_DIRECT) as reader, client.open_raw("file", os.O_WRONLY) as writer:

        def read_repeatedly():
            while not is_finished.is_set():
                assert reader.pread(5000, 100) == data[100:5100]

        def use_inherited_objects(index):
            signal.alarm(60)
            assert reader.read() == data
            write_file(client, f"child-{index}", b"x")
            with pytest.raises(ChildProcessError):
                writer.write(b"x")

        with concurrent.futures.ThreadPoolExecutor() as pool:
            readers = [pool.submit(read_repeatedly) for _ in range(3)]
            try:
                run_in_children(use_inherited_objects, [[index] for index in range(16)])
            finally:
                is_finished.set()
            for task in readers:
                task.result()
    with pickle.loads(pickle.dumps(client)) as copy:
        assert len(copy.listdir()) == 17
