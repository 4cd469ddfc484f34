"""Random system calls give the same results and errno values as on a local file system.

DCFS_DIFFERENTIAL_SEEDS=FIRST:END selects other seeds.
"""

import importlib
import os
import tempfile
from pathlib import Path

import pytest
from harness import import_package
from random_calls import USERS, CallGenerator, DirectoryClient, ReadOnlyMappingClient, Subject, compare_subjects
from system_calls import in_each_kernel_mode, requires_root, run_in_child, switch_user
from test_mount_upgrade import upgrade_continuously

SEEDS = range(*map(int, os.environ.get("DCFS_DIFFERENTIAL_SEEDS", "0:3").split(":")))
CALL_COUNT = 600
pytestmark = requires_root


def compare_with_local_directory(seed, get_client, has_kernel_calls, client_type=DirectoryClient):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o777)
        local = client_type(directory)
        get_client(0, 0).chmod(".", 0o777)
        print(f"seed {seed}", flush=True)
        generator = CallGenerator(seed, has_kernel_calls)
        try:
            compare_subjects(Subject(lambda *_: local), Subject(get_client), generator, CALL_COUNT)
        finally:
            switch_user(*USERS[0])


@in_each_kernel_mode
def test_two_mounts_behave_like_a_local_directory(mounts, common_mount_options):
    client_type = ReadOnlyMappingClient if "readonly_mmap" in common_mount_options else DirectoryClient

    def run_seed(seed):
        os.umask(0o002)
        (mounts[0] / str(seed)).mkdir()
        clients = [client_type(mount / str(seed)) for mount in mounts]
        compare_with_local_directory(
            seed, lambda _, mount_index: clients[mount_index], has_kernel_calls=True, client_type=client_type
        )

    for seed in SEEDS:
        run_in_child(run_seed, seed)


@in_each_kernel_mode
def test_mounts_behave_like_a_local_directory_during_upgrades(mounts, common_mount_options):
    with upgrade_continuously(*mounts, interval=0.25):
        test_two_mounts_behave_like_a_local_directory(mounts, common_mount_options)


@pytest.mark.slow
def test_library_behaves_like_a_local_directory(cluster):
    dcfs = import_package()
    configs = [cluster.copy_client_config(user_id) for user_id, _, _ in USERS]
    file_system = importlib.import_module("dcfs.fsspec").DcfsFileSystem(cluster.config, skip_instance_cache=True)

    def run_seed(seed):
        os.umask(0o002)
        clients = []
        for user, config in zip(USERS, configs, strict=True):
            switch_user(*user)
            clients.append(dcfs.Client(config))
        switch_user(*USERS[0])
        compare_with_local_directory(seed, lambda user_index, _: clients[user_index], has_kernel_calls=False)
        file_system.rm([f"/{name}" for name in clients[0].listdir()], recursive=True)

    for seed in SEEDS:
        run_in_child(run_seed, seed)
    file_system.client.close()
