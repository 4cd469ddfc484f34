"""Which paths the fsspec file system lists, copies, moves and removes, compared with LocalFileSystem and os."""

import importlib
import os
import pickle

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem
from harness import import_package
from system_calls import NOBODY, requires_root, run_in_child, switch_user

FILES = ["data/shard-0", "data/shard-1", "run/f1", "run/f[1]", "run/d1/x", "run/d1/y", "run/d[1]/x", "run/step.pt"]
LINKS = {
    "run/data": "../data",
    "run/best.pt": "step.pt",
    "run/loop": "loop",
    "run/through-file": "step.pt/x",
    "run/parent": "..",
    "run/g[1]": "absent",
}


@pytest.fixture
def file_system(cluster):
    import_package()
    file_system = importlib.import_module("dcfs.fsspec").DcfsFileSystem(cluster.config, skip_instance_cache=True)
    with file_system.client as client:
        create_tree(client, client.open, "")
        yield file_system


def create_tree(module, open_file, root):
    for path in FILES:
        module.makedirs(os.path.dirname(f"{root}/{path}"), exist_ok=True)
        with open_file(f"{root}/{path}", "w") as file:
            file.write(path)
    for path, target in LINKS.items():
        module.symlink(target, f"{root}/{path}")


def list_missing_paths(file_system):
    return [path for path in [*FILES, *LINKS] if not file_system.lexists(path)]


def test_queries_agree_with_the_local_file_system(file_system, tmp_path):
    create_tree(os, open, tmp_path)
    local = LocalFileSystem()

    def describe_tree(subject, root):
        paths = [*FILES, *LINKS, "run", "run/absent", "run/f1/x"]
        queries = (subject.exists, subject.lexists, subject.isdir, subject.isfile)
        patterns = ["run/*", "run/*.pt", "run/**", "run/*/*", "**/shard-0", "run/data/*", "run/f[1]"]
        return {
            "queries": {path: [query(f"{root}/{path}") for query in queries] for path in paths},
            "ls": {os.path.basename(entry["name"]): entry["type"] for entry in subject.ls(f"{root}/run", detail=True)},
            "find": [path.removeprefix(root) for path in subject.find(f"{root}/run")],
            "glob": {name: [path.removeprefix(root) for path in subject.glob(f"{root}/{name}")] for name in patterns},
        }

    assert describe_tree(file_system, "") == describe_tree(local, str(tmp_path))


@pytest.mark.parametrize("pattern", ["/run/**", "/run/*", "/run/*/*", "/run/**/shard-0", "/run/data/", "/run"])
def test_rm_does_not_follow_links(file_system, pattern):
    if pattern.endswith("shard-0"):
        with pytest.raises(FileNotFoundError):
            file_system.rm(pattern, recursive=True)
    else:
        file_system.rm(pattern, recursive=True)
        assert list_missing_paths(file_system) != []
    assert file_system.find("/data") == ["/data/shard-0", "/data/shard-1"]


def test_rm_takes_existing_names_literally(file_system):
    file_system.pipe("/run/g1", b"")
    file_system.rm(["/run/g[1]", "/run/f[1]", "/run/d[1]/*"])
    with pytest.raises(FileNotFoundError):
        file_system.rm("/run/d[1]/y")
    assert list_missing_paths(file_system) == ["run/f[1]", "run/d[1]/x", "run/g[1]"]
    assert file_system.exists("/run/g1")
    file_system.rm("/run/*/", recursive=True)
    assert list_missing_paths(file_system) == ["run/f[1]", "run/d1/x", "run/d1/y", "run/d[1]/x", "run/g[1]"]


def test_rm_refuses_the_empty_path_and_the_root_before_it_removes_anything(file_system):
    for path in ["", "/", "dcfs://", "//", "/run/..", "/run/data/.", ["/run", ""]]:
        with pytest.raises(OSError):
            file_system.rm(path, recursive=True)
        assert list_missing_paths(file_system) == []
    with pytest.raises(FileNotFoundError):
        file_system.mv("/run/f1", "")


def test_mapper_keys_are_not_patterns(cluster, file_system):
    mapper = file_system.get_mapper("/run")
    for view in mapper, pickle.loads(pickle.dumps(mapper)), fsspec.get_mapper("dcfs:///run", config=cluster.config):
        view["f[1]"] = b"value"
        assert view["f[1]"] == b"value" and view.getitems(["f[1]"]) == {"f[1]": b"value"}
        assert view.pop("f[1]") == b"value"
        assert view.get("f[1]") is None and view.getitems(["f[1]"], on_error="omit") == {}
        with pytest.raises(KeyError):
            del view["f[1]"]
        with pytest.raises(FileNotFoundError):
            view.delitems(["f[1]"])
        assert list_missing_paths(file_system) == ["run/f[1]"]
    assert type(fsspec.get_mapper("memory:///store")) is fsspec.FSMap


def test_a_target_with_a_trailing_slash_is_a_directory(file_system, tmp_path):
    for name in "f1", "f[1]":
        file_system.copy(f"/run/{name}", "/copied/")
        file_system.get(f"/run/{name}", f"{tmp_path}/")
        file_system.put(f"{tmp_path}/{name}", "/uploaded/")
        file_system.copy(f"/run/{name}", f"/paired-sources/{name}")
        file_system.mv([f"/paired-sources/{name}"], ["/paired/"])
        file_system.mv(f"/run/{name}", "/moved/")
    for directory in "/copied", "/uploaded", "/paired", "/moved":
        assert file_system.cat(f"{directory}/*") == {f"{directory}/f1": b"run/f1", f"{directory}/f[1]": b"run/f[1]"}
    with pytest.raises(OSError):
        file_system.mv("/moved/f1", "/run/step.pt/")
    assert file_system.cat("/run/step.pt") == b"run/step.pt"
    file_system.mv("/run/d1/", "/renamed/")
    assert file_system.ls("/renamed") == ["/renamed/x", "/renamed/y"]


def test_recursive_transfers_include_every_file_beside_broken_links(file_system, tmp_path):
    expected = {path.removeprefix("run/"): path.encode() for path in FILES if path.startswith("run/")}
    expected["best.pt"] = b"run/step.pt"
    file_system.get("/run", f"{tmp_path}/copy", recursive=True)
    files = [path for path in (tmp_path / "copy").rglob("*") if path.is_file()]
    assert {str(path.relative_to(tmp_path / "copy")): path.read_bytes() for path in files} == expected
    file_system.copy("/run", "/copy", recursive=True)
    assert dict(file_system.get_mapper("/copy")) == expected
    with pytest.raises(FileNotFoundError):
        file_system.get_file("/absent", f"{tmp_path}/copy/f1")
    assert (tmp_path / "copy/f1").read_bytes() == b"run/f1"


@requires_root
def test_a_permission_error_is_not_taken_for_absence(cluster, file_system):
    config = cluster.copy_client_config(NOBODY)
    file_system.client.chmod("/run/d1", 0o700)
    file_system.client.symlink("d1/x", "/run/secret")

    def query_as_another_user():
        switch_user(NOBODY, NOBODY)
        other = type(file_system)(config)
        assert "/run/secret" in other.glob("/run/*")
        for query in other.exists, other.lexists, other.isdir, other.isfile:
            with pytest.raises(PermissionError):
                query("/run/d1/x")
        with pytest.raises(PermissionError):
            other.expand_path("/run", recursive=True)

    run_in_child(query_as_another_user)


def test_instances_follow_the_environment_and_the_working_directory(cluster, prepare_cluster, file_system, monkeypatch):
    other_cluster = prepare_cluster()
    other_cluster.create(servers=6, drive_size="64MiB")
    instances = []
    for current, has_tree in (cluster, True), (other_cluster, False):
        monkeypatch.setenv("DCFS_CONFIG", str(current.config))
        monkeypatch.chdir(current.directory)
        instances += [fsspec.filesystem("dcfs"), fsspec.filesystem("dcfs", config="client.toml")]
        assert [instance.exists("/run") for instance in instances[-2:]] == [has_tree] * 2
    assert pickle.loads(pickle.dumps(instances[0])).exists("/run")
    for instance in instances:
        instance.client.close()


@pytest.mark.parametrize(("path", "recursive"), [("/tree", True), ("/tree/*", False)])
def test_rm_continues_after_an_entry_that_another_caller_has_removed(file_system, monkeypatch, path, recursive):
    file_system.mkdir("/tree")
    file_system.pipe({f"/tree/{index}": b"" for index in range(3)})
    unlink = file_system.client.unlink

    def unlink_with_other_caller(path):
        monkeypatch.undo()
        unlink(path)
        unlink("/tree/1")

    monkeypatch.setattr(file_system.client, "unlink", unlink_with_other_caller)
    file_system.rm(path, recursive)
    assert not file_system.exists("/tree") if recursive else file_system.ls("/tree") == []
