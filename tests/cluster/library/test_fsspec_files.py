"""Errors, transactions and connections of the files that the fsspec file system opens."""

import concurrent.futures
import contextlib
import errno
import gzip
import importlib
import os
import stat
import threading

import fsspec
import pytest
from harness import KIB, import_package, make_data
from system_calls import NOBODY, expect_errno, requires_root, run_in_child, switch_user

MAX_FILE_SIZE = 1 << 62


@pytest.fixture
def file_system(cluster):
    import_package()
    file_system = importlib.import_module("dcfs.fsspec").DcfsFileSystem(cluster.config, skip_instance_cache=True)
    with file_system.client:
        yield file_system


@pytest.mark.parametrize("mode", ["ab", "at"])
def test_close_of_a_compressed_file_raises_the_error_of_its_last_write(file_system, mode):
    data = b"record" if "b" in mode else "record"
    with file_system.open("/log.gz", mode, compression="infer") as file:
        file.write(data)
    assert gzip.decompress(file_system.cat("/log.gz")) == b"record"
    file_system.client.truncate("/log.gz", MAX_FILE_SIZE)
    for compression in "gzip", "bz2", "xz":
        with expect_errno(errno.EFBIG), file_system.open("/log.gz", mode, compression=compression) as file:
            file.write(data)


@pytest.mark.parametrize("size", [1, 512 * KIB], ids=["in_close", "in_write"])
def test_a_failed_file_stops_its_transaction(file_system, size):
    old = {"/first": b"old", "/second": b"old"}
    file_system.pipe(old)
    with pytest.raises(OSError), file_system.transaction:
        file_system.pipe("/first", b"new")
        file = file_system.open("/second", "wb")
        file.seek(MAX_FILE_SIZE)
        with contextlib.suppress(OSError):
            file.write(bytes(size))
        with contextlib.suppress(OSError):
            file.close()
    assert file_system.client.listdir() == ["first", "second"]
    assert file_system.cat(list(old)) == old
    file_system.pipe("/first", b"new")
    assert file_system.cat("/first") == b"new"


def test_a_transaction_has_no_effect_before_its_commit(file_system):
    old = {"/source": b"new", "/target": b"old"}
    file_system.pipe(old)
    with contextlib.suppress(KeyError), file_system.transaction:
        file_system.copy("/source", "/target")
        file_system.pipe("/other", b"new")
        assert file_system.cat("/*") == old
        raise KeyError
    assert file_system.client.listdir() == ["source", "target"] and file_system.cat("/*") == old

    with file_system.transaction:
        file_system.copy("/source", "/target")
        unclosed_files = [file_system.open("/text", "w"), file_system.open("/text.gz", "w", compression="gzip")]
        for file in unclosed_files:
            file.write("new")
    assert file_system.cat("/target") == file_system.cat("/text") == gzip.decompress(file_system.cat("/text.gz"))
    assert file_system.cat("/target") == b"new"


@requires_root
def test_a_transaction_keeps_the_permissions_of_its_target(cluster, file_system):
    client, config = file_system.client, cluster.copy_client_config(NOBODY)
    file_system.pipe({"/secret": b"old", "/read-only": b"old"})
    client.chmod("/", 0o777)
    client.chmod("/read-only", 0o444)
    client.chown("/secret", NOBODY, NOBODY)
    client.chmod("/secret", 0o640)
    client.setxattr("/secret", "user.name", b"value")
    with file_system.transaction:
        file_system.pipe("/secret", b"new")
        (temporary_name,) = set(client.listdir()) - {"secret", "read-only"}
        assert stat.S_IMODE(client.stat(temporary_name).st_mode) == 0o600
    status = client.stat("/secret")
    assert (stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid) == (0o640, NOBODY, NOBODY)
    assert client.getxattr("/secret", "user.name") == b"value" and file_system.cat("/secret") == b"new"

    def replace_read_only_file():
        switch_user(NOBODY, NOBODY)
        other = type(file_system)(config)
        with pytest.raises(PermissionError), other.transaction:
            other.pipe("/read-only", b"new")

    run_in_child(replace_read_only_file)
    assert file_system.cat("/read-only") == b"old"


def test_whole_file_reads_return_only_versions_that_were_written(cluster, file_system):
    def make_version(version):
        return b"%07d\n" % version * version

    def read_file():
        with file_system.open("/status") as file:
            return file.read()

    readers = [
        read_file,
        lambda: file_system.cat_file("/status"),
        lambda: file_system.cat_file("/status", 0, 5000),
        lambda: file_system.cat_file("/status", -5000),
    ]
    with (
        import_package().Client(cluster.config) as writer,
        writer.open_raw("/status", os.O_CREAT | os.O_WRONLY) as output,
    ):

        def write_versions():
            for version in range(2, 500):
                output.pwrite(make_version(version), 0)
                output.fsync()

        output.pwrite(make_version(1), 0)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            task = pool.submit(write_versions)
            while not task.done():
                for read in readers:
                    data = read()
                    assert data == make_version(int(data[:7]))
            task.result()


def test_cat_file_selects_ranges_like_a_slice(file_system):
    data = make_data(8192, 0)
    file_system.pipe("/file", data)
    bounds = [None, 0, 5, 4096, 8192, 9000, -5, -9000]
    for start in bounds:
        assert [file_system.cat_file("/file", start, end) for end in bounds] == [data[start:end] for end in bounds]


def test_threads_share_one_connection(cluster, file_system):
    file_system.pipe("/file", b"contents")
    barrier = threading.Barrier(16)

    def get_instance(_):
        barrier.wait()
        return fsspec.filesystem("dcfs", config=str(cluster.config))

    def list_threads():
        return set(map(int, os.listdir("/proc/self/task")))

    initial_threads = list_threads()
    with concurrent.futures.ThreadPoolExecutor(barrier.parties) as pool:
        instances = list(pool.map(get_instance, range(barrier.parties)))
        python_threads = {thread.native_id for thread in threading.enumerate()}
        assert len(list_threads() - initial_threads - python_threads) < barrier.parties
    for instance in instances:
        assert instance.cat("/file") == b"contents"
        instance.client.close()
