"""Which file of a copy, a removal or a transaction gets which contents."""

import contextlib
import gc
import gzip
import importlib
import io
import itertools
import os
import shutil

import fsspec
import pytest
from harness import import_package
from system_calls import NOBODY, requires_root, run_as_process_1, run_in_child, switch_user


@pytest.fixture
def file_system(cluster):
    import_package()
    file_system = importlib.import_module("dcfs.fsspec").DcfsFileSystem(cluster.config, skip_instance_cache=True)
    with file_system.client:
        yield file_system


def read_tree(file_system, root):
    return {os.path.relpath(path, root): file_system.cat_file(path).decode() for path in file_system.find(root)}


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_each_source_reaches_its_own_target(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system = local if method_name == "get" else file_system
    source, transfer = f"{tmp_path}/source", getattr(file_system, method_name)
    source_system.makedirs(f"{source}/tree")
    for name in "9", "10", "[9]", "tree/9":
        source_system.pipe_file(f"{source}/{name}", name.encode())

    target = f"{tmp_path}/paired"
    transfer([f"{source}/{name}" for name in ("9", "10", "[9]", "9")], [f"{target}/{name}" for name in "abcd"])
    transfer([f"{source}/tree", f"{source}/10"], [f"{target}/e", f"{target}/f/"], recursive=True)
    expected = {"a": "9", "b": "10", "c": "[9]", "d": "9", "e/9": "tree/9", "f/10": "10"}
    assert read_tree(target_system, target) == expected

    cases = [
        ([f"{source}/9"], {"9": "9"}),
        (f"{source}/9", {"9": "9"}),
        (f"{source}/1*", {"10": "10"}),
        (f"{source}/t*", {"tree/9": "tree/9"}),
        ([f"{source}/9", f"{source}/10"], {"9": "9", "10": "10"}),
    ]
    for index, (sources, expected) in enumerate(cases):
        for _ in "new target", "existing target":
            transfer(sources, f"{tmp_path}/{index}/", recursive=True)
            assert read_tree(target_system, f"{tmp_path}/{index}") == expected

    with pytest.raises(ValueError, match="also another source or target"):
        transfer([f"{source}/9", f"{source}/tree/9"], f"{tmp_path}/refused/")
    with pytest.raises(FileNotFoundError):
        transfer([f"{source}/9", f"{source}/missing"], f"{tmp_path}/refused/")
    assert not target_system.exists(f"{tmp_path}/refused")


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_maxdepth_changes_no_target(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system = local if method_name == "get" else file_system
    source, transfer = f"{tmp_path}/source", getattr(file_system, method_name)
    source_system.makedirs(f"{source}/a/b")
    source_system.pipe({f"{source}/1": b"1", f"{source}/a/b/3": b"3"})
    for maxdepth, expected in (1, {"1": "1"}), (2, {"1": "1"}), (3, {"1": "1", "a/b/3": "3"}):
        target = f"{tmp_path}/target-{maxdepth}"
        transfer(source, target, recursive=True, maxdepth=maxdepth)
        assert read_tree(target_system, target) == expected
        assert target_system.exists(f"{target}/a") == (maxdepth > 1)


@pytest.mark.parametrize("is_list", [False, True])
def test_a_source_that_ends_in_two_dots_stays_inside_its_target(file_system, is_list):
    file_system.makedirs("/data/run")
    file_system.makedirs("/local/output")
    file_system.pipe({"/data/notes": b"copied", "/local/notes": b"kept"})
    file_system.copy(["/data/run/.."] if is_list else "/data/run/..", "/local/output/", recursive=True, maxdepth=9)
    assert read_tree(file_system, "/local") == {"notes": "kept", "output/notes": "copied"}


def test_copy_overwrites_none_of_its_sources(file_system):
    file_system.pipe({"/a": b"a", "/b": b"b"})
    with pytest.raises(ValueError, match="also another source or target"):
        file_system.copy(["/a", "/b"], ["/b", "/a"])
    assert read_tree(file_system, "/") == {"a": "a", "b": "b"}


def test_rm_takes_negated_classes_and_nested_paths(file_system):
    file_system.makedirs("/data/keep")
    file_system.pipe({"/data/keep/kept": b"", "/data/keep/other": b"", "/data/other": b""})
    assert file_system.glob("/data/**/[!ko]*") == []
    file_system.rm(["/data/[!k]*", "/data/*/[!k]*"])
    assert file_system.find("/data") == ["/data/keep/kept"]
    file_system.rm(file_system.find("/data", withdirs=True), recursive=True)
    assert not file_system.exists("/data/keep")


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_an_error_in_the_block_of_any_file_stops_its_transaction(file_system, compression):
    file_system.pipe("/file", b"old")
    for mode, data in ("wt", "partial"), ("wb", b"partial"):
        for open_file in (
            file_system.open,
            lambda *arguments, **options: fsspec.core.OpenFile(file_system, *arguments, **options),
        ):
            with (
                pytest.raises(OSError, match="not written completely"),
                file_system.transaction,
                contextlib.suppress(FileNotFoundError),
                open_file("/file", mode, compression=compression) as file,
            ):
                file.write(data)
                file_system.cat_file("/missing")
            assert read_tree(file_system, "/") == {"file": "old"}


def test_a_transaction_commits_unclosed_wrappers_and_files_written_in_an_error_handler(file_system):
    with file_system.transaction:
        opener = fsspec.core.OpenFile(file_system, "/file.gz", "wt", compression="gzip")
        opener.open().write("text")
        try:
            file_system.cat_file("/default")
        except FileNotFoundError:
            file_system.pipe("/default", b"default")
    assert gzip.decompress(file_system.cat("/file.gz")) == b"text"
    assert file_system.cat("/default") == b"default"


@pytest.mark.parametrize("commits", [False, True])
def test_a_forked_child_cannot_end_the_transaction_of_its_parent(file_system, commits):
    def end_transaction():
        with pytest.raises(ChildProcessError) if commits else contextlib.nullcontext():
            file_system.transaction.complete(commit=commits)

    with file_system.transaction:
        file_system.pipe("/file", b"data")
        run_in_child(end_transaction)
        assert not file_system.exists("/file")
    assert file_system.cat("/file") == b"data"


def test_a_forked_child_cannot_write_in_the_transaction_of_its_parent(file_system):
    def write_files():
        with pytest.raises(ChildProcessError, match="/refused"):
            file_system.pipe("/refused", b"1")
        with file_system.open("/immediate", "wb", autocommit=True) as file:
            file.write(b"2")

    with file_system.transaction:
        run_in_child(write_files)
    assert file_system.client.listdir("/") == ["immediate"]


@requires_root
def test_a_forked_child_with_the_process_id_of_its_ancestor_cannot_write_in_its_transaction(file_system):
    def write_in_descendant():
        with file_system.transaction, pytest.raises(ChildProcessError, match="/refused"):
            run_as_process_1(lambda: file_system.pipe("/refused", b"1"))

    run_as_process_1(write_in_descendant)


def test_the_name_of_a_written_file_is_a_path_for_other_calls(file_system):
    with file_system.open("/file", "wb") as file:
        path = file.name
    file_system.pipe(path, b"data")
    file_system.copy(path, "/copy")
    assert file_system.cat(path) == file_system.cat("/copy") == b"data"
    file_system.mv(path, "/moved")
    file_system.pipe(path, b"new")
    file_system.rm(path)
    assert sorted(file_system.ls("/", detail=False)) == ["/copy", "/moved"]


class OpaqueCompressor:
    """Like that of the package zstandard, it is no IOBase, and has no attribute for its file."""

    closed = False

    def __init__(self, file, mode):
        parts = []
        self.write, self.flush = parts.append, lambda: None
        self.close = lambda: (file.write(b"".join(parts)), parts.clear())


def test_a_transaction_completes_the_compressors_that_fsspec_adds(file_system, monkeypatch):
    monkeypatch.setitem(fsspec.compression.compr, "opaque", OpaqueCompressor)
    with file_system.transaction:
        files = [fsspec.core.OpenFile(file_system, f"/{name}", "wb", name).open() for name in ("zip", "opaque")]
        for file in files:
            file.write(b"data")
        text_file = file_system.open("/text", "w", compression="zip")
        text_file.write("data")
    assert file_system.cat("/opaque") == b"data"
    for path in ("/zip", "/text"):
        with file_system.open(path, compression="zip") as archive:
            assert archive.read() == b"data"


def test_a_nested_transaction_is_refused_and_leaves_the_outer_one_intact(file_system):
    with file_system.transaction:
        file_system.pipe("/first", b"1")
        with pytest.raises(RuntimeError, match="nested"), file_system.transaction:
            pass
        with pytest.raises(RuntimeError, match="nested"):
            file_system.start_transaction()
        file_system.pipe("/second", b"2")
        assert file_system.ls("/") == []
    assert read_tree(file_system, "/") == {"first": "1", "second": "2"}


@requires_root
def test_a_sticky_directory_stops_a_transaction_before_its_first_rename(cluster, file_system):
    file_system.pipe("/second", b"old")
    file_system.client.chmod("/second", 0o666)
    file_system.client.chmod("/", 0o1777)
    config = cluster.copy_client_config(NOBODY)

    def run_transaction():
        switch_user(NOBODY, NOBODY)
        other = type(file_system)(config, skip_instance_cache=True)
        with pytest.raises(PermissionError), other.transaction:
            other.pipe({"/first": b"new", "/second": b"new"})

    run_in_child(run_transaction)
    assert read_tree(file_system, "/") == {"second": "old"}


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_brackets_in_the_path_of_a_source_do_not_change_its_target(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system = local if method_name == "get" else file_system
    cases = itertools.product(["", "/", "/*", "/**"], ["", "/"], [False, True])
    for index, (source_suffix, target_suffix, has_target) in enumerate(cases):
        trees = []
        for parent in "plain", "layers=[1,2]":
            source, target = f"{tmp_path}/{parent}/run", f"{tmp_path}/targets/{index}-{len(trees)}"
            source_system.makedirs(f"{source}/logs", exist_ok=True)
            source_system.pipe({f"{source}/model": b"copied", f"{source}/logs/log": b"log"})
            if has_target:
                target_system.makedirs(target)
                target_system.pipe_file(f"{target}/model", b"unrelated")
            getattr(file_system, method_name)(source + source_suffix, target + target_suffix, recursive=True)
            trees.append(read_tree(target_system, target))
        assert trees[1] == trees[0], (source_suffix, target_suffix, has_target)
        assert "*" not in source_suffix or trees[0] == {"model": "copied", "logs/log": "log"}


@pytest.mark.parametrize("method_name", ["mv", "copy"])
def test_two_paths_of_one_target_are_refused(file_system, method_name):
    file_system.pipe({"/a": b"a", "/b": b"b"})
    file_system.makedirs("/directory")
    file_system.client.symlink("directory", "/link")
    for targets in ["/c", "/./c"], ["/directory/c", "/link/c"], ["/new/c", "/new/.//c"], ["/directory/../b", "/c"]:
        with pytest.raises(ValueError, match="also another source or target"):
            getattr(file_system, method_name)(["/a", "/b"], targets)
    assert file_system.cat(["/a", "/b"]) == {"/a": b"a", "/b": b"b"}


@pytest.mark.parametrize(
    ("sources", "targets"),
    [
        (["/link", "/a", "/directory/c"], ["/moved", "/moved/c", "/z"]),
        (["/a", "/link", "/b"], ["/directory/d", "/moved", "/moved/d"]),
        (["/a", "/directory", "/b"], ["/directory/d", "/moved", "/moved/d"]),
    ],
)
def test_mv_replaces_no_source_through_an_earlier_rename(file_system, sources, targets):
    file_system.mkdir("/directory")
    file_system.pipe({"/a": b"a", "/b": b"b", "/directory/c": b"c"})
    file_system.client.symlink("directory", "/link")
    with pytest.raises(ValueError, match="also another source or target"):
        file_system.mv(sources, targets)
    files = [path for path, details in file_system.find("/", detail=True).items() if not details["islink"]]
    assert sorted(file_system.cat(files).values()) == [b"a", b"b", b"c"]


def test_mv_puts_a_source_into_a_directory_that_it_has_renamed(file_system):
    file_system.mkdir("/directory")
    file_system.pipe({"/a": b"a", "/directory/c": b"c"})
    file_system.mv(["/directory", "/a"], ["/moved", "/moved/a"])
    assert file_system.cat(file_system.find("/")) == {"/moved/a": b"a", "/moved/c": b"c"}


def test_mv_refuses_a_source_with_two_targets(file_system):
    file_system.pipe("/a", b"a")
    with pytest.raises(ValueError, match="twice"):
        file_system.mv(["/a", "/a"], ["/b", "/c"])
    assert file_system.ls("/") == ["/a"]


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_a_pattern_takes_maxdepth(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system = local if method_name == "get" else file_system
    source, transfer = f"{tmp_path}/source", getattr(file_system, method_name)
    source_system.makedirs(f"{source}/a/b")
    source_system.pipe({f"{source}/1": b"1", f"{source}/a/2": b"2", f"{source}/a/b/3": b"3"})
    for index, (pattern, recursive) in enumerate([("*", True), ("**", False)]):
        transfer(f"{source}/{pattern}", f"{tmp_path}/{index}", recursive=recursive, maxdepth=2)
        assert read_tree(target_system, f"{tmp_path}/{index}") == {"1": "1", "a/2": "2"}


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_fsspec_gets_the_paths_of_a_directory_as_strings(file_system, tmp_path, monkeypatch, method_name):
    """From 2023 on, it flattens the tree of any other source."""
    calls = []
    monkeypatch.setattr(fsspec.AbstractFileSystem, method_name, lambda _, *arguments, **__: calls.append(arguments[:2]))
    file_system.makedirs(tmp_path)
    getattr(file_system, method_name)(tmp_path, tmp_path / "target", recursive=True)
    assert calls == [(str(tmp_path), f"{tmp_path}/target")]


@pytest.mark.parametrize("method_name", ["copy", "put"])
def test_the_url_of_the_root_is_a_target(file_system, tmp_path, method_name):
    source_system = fsspec.filesystem("file") if method_name == "put" else file_system
    source_system.makedirs(f"{tmp_path}/data")
    source_system.pipe_file(f"{tmp_path}/data/shard", b"1")
    getattr(file_system, method_name)(f"{tmp_path}/data", "dcfs:///", recursive=True)
    assert file_system.exists("/data/shard") or file_system.exists("/shard")
    assert not file_system.exists("/dcfs:")


@pytest.mark.parametrize("method_name", ["get", "put"])
def test_a_transfer_between_a_file_and_its_path_on_a_mount_is_refused(cluster, file_system, method_name):
    file_system.pipe_file("/file", b"contents")
    paths = ["/file", str(cluster.mount() / "file")]
    with pytest.raises(shutil.SameFileError):
        getattr(file_system, method_name)(*(paths if method_name == "get" else reversed(paths)))
    assert file_system.cat_file("/file") == b"contents"


def test_a_transfer_to_its_own_path_on_a_mount_is_refused_while_the_file_changes(cluster, file_system, monkeypatch):
    path = cluster.mount() / "file"
    path.write_bytes(b"contents")
    find_status = file_system._find_status

    def find_status_between_changes(*arguments):
        os.utime(path)
        status = find_status(*arguments)
        os.utime(path)
        return status

    monkeypatch.setattr(file_system, "_find_status", find_status_between_changes)
    with pytest.raises(shutil.SameFileError):
        file_system.get_file("/file", path)
    assert path.read_bytes() == b"contents"


def test_a_copy_of_a_directory_into_its_parent_overwrites_no_source(file_system):
    file_system.makedirs("/data/images/images")
    file_system.pipe({"/data/images/labels": b"outer", "/data/images/images/labels": b"inner"})
    with pytest.raises(ValueError, match="also another source"):
        file_system.copy("/data/images/", "/data", recursive=True)
    assert read_tree(file_system, "/data") == {"images/labels": "outer", "images/images/labels": "inner"}


@pytest.mark.parametrize("method_name", ["symlink", "link"])
def test_a_copy_overwrites_no_source_through_a_link(file_system, method_name):
    file_system.pipe({"/new": b"new", "/old": b"old"})
    getattr(file_system.client, method_name)("/old", "/latest")
    with pytest.raises(ValueError, match="also another source"):
        file_system.copy(["/new", "/old"], ["/latest", "/backup"])
    assert file_system.cat("/old") == b"old"


def test_a_transaction_whose_directory_was_removed_commits_nothing(file_system):
    file_system.mkdir("/step-2")
    file_system.pipe("/latest", b"step-1")
    with pytest.raises(FileNotFoundError), file_system.transaction:
        file_system.pipe("/latest", b"step-2")
        file_system.pipe("/step-2/model", b"weights")
        file_system.client.rename("/step-2", "/removed")
    assert file_system.cat("/latest") == b"step-1"


def test_a_transaction_flushes_a_frozen_wrapper(file_system):
    try:
        with file_system.transaction:
            text_file = io.TextIOWrapper(file_system.open("/file", "wb"))
            gc.freeze()
            text_file.write("record")
    finally:
        gc.unfreeze()
    assert file_system.cat("/file") == b"record"


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_two_targets_that_lead_to_one_file_are_refused(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system, links = (local, os) if method_name == "get" else (file_system, file_system.client)
    sources, target = [f"{tmp_path}/a", f"{tmp_path}/b"], f"{tmp_path}/target"
    source_system.makedirs(str(tmp_path), exist_ok=True)
    source_system.pipe(dict.fromkeys(sources, b"new"))
    target_system.makedirs(target)
    target_system.pipe_file(f"{target}/file", b"old")
    links.link(f"{target}/file", f"{target}/hard")
    links.symlink("file", f"{target}/symbolic")
    links.symlink("missing", f"{target}/dangling")
    links.symlink("new", f"{target}/dangling_directory")
    for names in [
        ("file", "hard"),
        ("file", "symbolic"),
        ("file", "new/../file"),
        ("missing", "dangling"),
        ("new/file", "dangling_directory/file"),
    ]:
        with pytest.raises(ValueError, match="also another source or target"):
            getattr(file_system, method_name)(sources, [f"{target}/{name}" for name in names])
    assert target_system.cat_file(f"{target}/file") == b"old"


def test_a_transaction_replaces_two_links_of_one_file(file_system, tmp_path):
    for name in "ab":
        (tmp_path / name).write_text(name)
    file_system.pipe_file("/a", b"old")
    file_system.client.link("/a", "/b")
    with file_system.transaction:
        file_system.put([f"{tmp_path}/a", f"{tmp_path}/b"], ["/a", "/b"])
    assert read_tree(file_system, "/") == {"a": "a", "b": "b"}


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_a_path_through_a_missing_directory_is_not_copied_onto_itself(cluster, file_system, method_name):
    file_system.pipe_file("/file", b"contents")
    mount = cluster.mount()
    source = f"{mount}/file" if method_name == "put" else "/file"
    target = f"{mount}/new/../file" if method_name == "get" else "/new/../file"
    with pytest.raises(shutil.SameFileError):
        getattr(file_system, method_name)(source, target)
    assert file_system.cat_file("/file") == b"contents"


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_a_directory_with_two_dots_in_its_path_stays_inside_its_target(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    source_system = local if method_name == "put" else file_system
    target_system = local if method_name == "get" else file_system
    source_system.makedirs(f"{tmp_path}/data/run")
    source_system.pipe_file(f"{tmp_path}/data/notes", b"copied")
    target_system.makedirs(f"{tmp_path}/target/output")
    target_system.pipe_file(f"{tmp_path}/target/notes", b"kept")
    getattr(file_system, method_name)(f"{tmp_path}/data/run/..", f"{tmp_path}/target/output", recursive=True)
    assert read_tree(target_system, f"{tmp_path}/target") == {"notes": "kept", "output/notes": "copied"}


@pytest.mark.parametrize("method_name", ["get", "put"])
def test_a_transfer_through_a_mount_overwrites_no_other_source(cluster, file_system, method_name):
    file_system.pipe({"/1": b"1", "/2": b"2"})
    mount = str(cluster.mount())
    source_root, target_root = (mount, "") if method_name == "put" else ("", mount)
    with pytest.raises(ValueError, match="also another source or target"):
        getattr(file_system, method_name)(
            [f"{source_root}/1", f"{source_root}/2"], [f"{target_root}/2", f"{target_root}/3"]
        )
    assert read_tree(file_system, "/") == {"1": "1", "2": "2"}


@pytest.mark.parametrize("method_name", ["copy", "get", "put"])
def test_a_transfer_refreshes_a_tree_whose_link_has_been_copied(file_system, tmp_path, method_name):
    local = fsspec.filesystem("file")
    systems = [(local, os), (file_system, file_system.client)]
    source_system, target_system = systems[method_name != "put"], systems[method_name != "get"]
    for (system, links), name in (source_system, "source"), (target_system, "target"):
        system.makedirs(f"{tmp_path}/{name}")
        system.pipe_file(f"{tmp_path}/{name}/step", name.encode())
        links.symlink("step", f"{tmp_path}/{name}/latest")
    getattr(file_system, method_name)(f"{tmp_path}/source/*", f"{tmp_path}/target", recursive=True)
    assert target_system[0].cat_file(f"{tmp_path}/target/latest") == b"source"
