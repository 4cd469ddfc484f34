"""The fsspec file system of the Python package."""

import concurrent.futures
import errno
import importlib
import io
import signal
import time

import fsspec
import pytest
from harness import import_package


@pytest.fixture
def file_system(cluster):
    import_package()
    importlib.import_module("dcfs.fsspec")
    file_system = fsspec.filesystem("dcfs", config=str(cluster.config))
    with file_system.client:
        yield file_system


def test_fsspec_operations(cluster, file_system, tmp_path):
    with fsspec.open("dcfs://data/set/first.txt", "wt", config=str(cluster.config)) as file:
        file.write("0123456789")
    file_system.pipe_file("dcfs:///data/second.bin", b"second")
    assert file_system.cat_file("/data/set/first.txt", 2, -3) == b"23456"
    assert file_system.glob("/data/*/*.txt") == ["/data/set/first.txt"]
    assert file_system.du("/data") == 16
    file_system.copy("/data/second.bin", "/copy/second.bin")
    file_system.mv("/data/set", "/copy")
    file_system.get_file("/copy/set/first.txt", str(tmp_path / "download"))
    file_system.put_file(str(tmp_path / "download"), "/upload")
    assert file_system.cat("/upload") == b"0123456789"

    with file_system.transaction:
        with file_system.open("/atomic", "wb") as file:
            file.write(b"contents")
        assert not file_system.exists("/atomic")
    with file_system.open("/atomic") as file:
        assert isinstance(file, io.IOBase) and file.read() == b"contents"

    file_system.client.symlink("/copy", "/data/link")
    file_system.rm("/data", recursive=True)
    assert file_system.find("/") == ["/atomic", "/copy/second.bin", "/copy/set/first.txt", "/upload"]
    with pytest.raises(FileNotFoundError):
        file_system.ls("/data")


def test_modified_needs_nothing_of_python_3_11(file_system, monkeypatch):
    monkeypatch.delattr("datetime.UTC", raising=False)
    file_system.pipe_file("/file", b"")
    assert file_system.modified("/file").timestamp() == pytest.approx(file_system.info("/file")["mtime"], abs=1e-3)


def test_mv_accepts_patterns_and_lists(file_system):
    file_system.makedirs("/run/tree/inner")
    file_system.pipe({f"/run/{name}": name.encode() for name in ("a.pt", "b.pt", "c", "d", "e[1]", "tree/inner/c")})
    for sources, targets in [(["/run/c", "/run/tree/inner/c"], "/new"), (["/run/c", "/run/d"], ["/run/d", "/run/f"])]:
        with pytest.raises(ValueError, match="also another source or target"):
            file_system.mv(sources, targets)
    with pytest.raises(FileNotFoundError):
        file_system.mv("/run/*.absent", "/new")

    file_system.mv("/run/*.pt", "/pattern/")
    file_system.mv(["/run/c"], "/list")
    file_system.mv(["/run/d"], ["/pairs/renamed"])
    file_system.mv("/run/e[1]", "/literal")
    file_system.mv("/run/tree/*", "/trees", recursive=True)
    assert file_system.cat(file_system.find("/")) == {
        "/pattern/a.pt": b"a.pt",
        "/pattern/b.pt": b"b.pt",
        "/list/c": b"c",
        "/pairs/renamed": b"d",
        "/literal": b"e[1]",
        "/trees/inner/c": b"tree/inner/c",
    }


def test_missing_paths_and_link_cycles_are_not_errors(file_system):
    mapper = file_system.get_mapper("/store")
    mapper.update({"first": b"1", "nested/second": b"2"})
    file_system.client.symlink("cycle", "/store/cycle")
    assert file_system.find("/store") == ["/store/cycle", "/store/first", "/store/nested/second"]
    assert [path for path, _, _ in file_system.walk("/store", topdown=False)] == ["/store/nested", "/store"]
    assert [path for path, _, _ in file_system.walk("/store", maxdepth=1)] == ["/store"]
    assert file_system.lexists("/store/cycle") and not file_system.isfile("/store/cycle")
    assert file_system.glob("/absent/*") == [] and not file_system.isdir("/store/first/child")
    assert mapper.getitems(["first", "absent"], on_error="omit") == {"first": b"1"}
    with pytest.raises(KeyError):
        del mapper["absent"]
    mapper.clear()
    assert file_system.ls("/store") == []


def test_an_outage_is_never_reported_as_a_missing_path(cluster, file_system):
    mapper = file_system.get_mapper("/run")
    mapper["step.pt"] = b"state"
    calls = {
        "glob": lambda: file_system.glob("/run/*.pt"),
        "find": lambda: file_system.find("/run"),
        "walk": lambda: list(file_system.walk("/run")),
        "du": lambda: file_system.du("/run"),
        "isdir": lambda: file_system.isdir("/run"),
        "isfile": lambda: file_system.isfile("/run/step.pt"),
        "exists": lambda: file_system.exists("/run"),
        "lexists": lambda: file_system.lexists("/run"),
        "contains": lambda: "step.pt" in mapper,
        "keys": lambda: list(mapper),
        "get": lambda: mapper.get("step.pt"),
        "getitems": lambda: mapper.getitems(["step.pt"], on_error="omit"),
        "delete": lambda: mapper.__delitem__("step.pt"),
        "clear": mapper.clear,
    }
    for server in cluster.get_servers():
        cluster.signal_server(server["id"], signal.SIGSTOP)
    time.sleep(4)  # Longer than the leases.
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as pool:
        futures = {name: pool.submit(call) for name, call in calls.items()}
    for server in cluster.get_servers():
        cluster.signal_server(server["id"], signal.SIGCONT)
    error_numbers = {name: getattr(future.exception(), "errno", None) for name, future in futures.items()}
    assert error_numbers == dict.fromkeys(calls, errno.EIO)
    assert file_system.glob("/run/*.pt") == ["/run/step.pt"]
