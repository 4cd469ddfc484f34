"""Renames of the same names by several clients, which must each take effect exactly once."""

import contextlib
import errno
import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import DCFS, import_package
from system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE, open_descriptor, rename_with_flags, requires_root
from test_mapping_races import repeat_in_child
from test_mount_privileges import NEW_PID_NAMESPACE

CLIENT_COUNT = 3
ROUND_COUNT = 100


@pytest.fixture(params=["mount", "library"])
def rename_functions(request, cluster):
    def bind_mount(mount):
        return lambda source, target, flags: rename_with_flags(mount / source, mount / target, flags)

    if request.param == "mount":
        yield [bind_mount(cluster.mount()) for _ in range(CLIENT_COUNT)]
        return
    clients = [import_package().Client(cluster.config) for _ in range(CLIENT_COUNT)]
    yield [client.rename for client in clients]
    for client in clients:
        client.close()


def race_renames(rename_functions, source, target, flags=0):
    """Returns the sorted errno values of each round."""
    barrier = threading.Barrier(CLIENT_COUNT, timeout=120)

    def try_rename(rename, index):
        barrier.wait()
        time.sleep(random.uniform(0, 0.002))
        try:
            rename(f"{source}-{index}", f"{target}-{index}", flags)
        except OSError as error:
            return error.errno
        return 0

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(lambda rename: [try_rename(rename, i) for i in range(ROUND_COUNT)], rename_functions)
        return [sorted(outcomes) for outcomes in zip(*results, strict=True)]


def test_exactly_one_client_moves_each_name(cluster, rename_functions):
    root = cluster.mount()
    for name in ("new", "claimed"):
        (root / name).mkdir()
    for index in range(ROUND_COUNT):
        for name in ("new/plain", "new/linked", "new/replacing", "claimed/replacing", "new/exclusive"):
            os.mknod(root / f"{name}-{index}")
        os.link(root / f"new/linked-{index}", root / f"link-{index}")
        (root / f"new/directory-{index}").mkdir()
    expected = [[0, errno.ENOENT, errno.ENOENT]] * ROUND_COUNT
    for name in ("plain", "linked", "replacing"):
        assert race_renames(rename_functions, f"new/{name}", f"claimed/{name}") == expected
    assert race_renames(rename_functions, "new/directory", "new/moved") == expected
    assert race_renames(rename_functions, "new/exclusive", "claimed/exclusive", RENAME_NOREPLACE) == expected


@requires_root
@pytest.mark.parametrize("create", [os.mknod, os.mkdir, os.mkfifo])
@pytest.mark.slow
def test_exactly_one_caller_outside_the_pid_namespace_moves_each_name(cluster, create):
    root = cluster.mount()
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mounts = [cluster.mount() for _ in range(CLIENT_COUNT)]
    for index in range(ROUND_COUNT):
        create(root / f"new-{index}")
    with contextlib.ExitStack() as stack:
        for mount in mounts:
            stack.enter_context(repeat_in_child(mount.stat))
        functions = [
            lambda source, target, flags, mount=mount: rename_with_flags(mount / source, mount / target, flags)
            for mount in mounts
        ]
        assert race_renames(functions, "new", "claimed") == [[0, errno.ENOENT, errno.ENOENT]] * ROUND_COUNT
    for mount, index in itertools.product(mounts, range(ROUND_COUNT)):
        with open_descriptor(mount / f"claimed-{index}", os.O_RDONLY | os.O_NONBLOCK) as descriptor:
            assert os.fstat(descriptor).st_ino == (root / f"claimed-{index}").stat().st_ino


@requires_root
def test_a_caller_outside_the_pid_namespace_can_use_a_name_from_an_earlier_rename(cluster):
    root = cluster.mount()
    cluster.client_command = [*NEW_PID_NAMESPACE, DCFS]
    cluster.mount_options.append("unprivileged")
    mount = cluster.mount()
    (root / "directory").mkdir()
    (root / "file").write_bytes(b"data")
    with open_descriptor(mount / "file", os.O_PATH), open_descriptor(mount / "directory", os.O_PATH):
        for name in ("directory", "file"):
            (root / name).rename(root / f"new-{name}")
        for _ in range(300):  # The mount counts only the time in which it runs.
            mount.stat()
            time.sleep(0.005)
        with pytest.raises(FileExistsError):
            (mount / "new-directory").mkdir()
        with open_descriptor(mount / "new-file", os.O_PATH) as link, open(f"/proc/self/fd/{link}", "rb") as file:
            assert file.read() == b"data"


def test_every_exchange_takes_effect(cluster, rename_functions):
    root = cluster.mount()
    for index in range(ROUND_COUNT):
        (root / f"left-{index}").symlink_to("left")
        (root / f"right-{index}").symlink_to("right")
    assert race_renames(rename_functions, "left", "right", RENAME_EXCHANGE) == [[0] * CLIENT_COUNT] * ROUND_COUNT
    assert [os.readlink(root / f"left-{index}") for index in range(ROUND_COUNT)] == ["right"] * ROUND_COUNT


def test_a_rename_between_two_links_of_one_file_changes_nothing(cluster, rename_functions):
    root = cluster.mount()
    (root / "first").write_bytes(b"data")
    os.link(root / "first", root / "second")
    for flags in (0, RENAME_EXCHANGE):
        rename_functions[0]("first", "second", flags)
        with open(root / "second") as file:
            rename_with_flags(root / "first", root / "second", flags)
            assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(root / "second")
        assert [(root / name).read_bytes() for name in ("first", "second")] == [b"data"] * 2
    with pytest.raises(FileExistsError):
        rename_functions[0]("first", "second", RENAME_NOREPLACE)
