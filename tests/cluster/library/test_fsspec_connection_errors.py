"""A connection that fails never looks like missing files."""

import errno
import importlib
import multiprocessing

import pytest
from harness import import_package, wait_until
from system_calls import expect_errno

PATHS = ["/team/first/file", "/team/second/file"]


@pytest.fixture
def file_system(cluster):
    cluster.run_client_command("volume create", "team")
    cluster.run_client_command("credential create", "team", "--dir", cluster.directory / "team", "--volume", "team:rw")
    import_package()
    file_system = importlib.import_module("dcfs.fsspec").DcfsFileSystem(
        cluster.directory / "team/client.toml", auto_mkdir=True, skip_instance_cache=True
    )
    with file_system.client:
        file_system.pipe(dict.fromkeys(PATHS, b"data"))
        yield file_system


def expect_failing_queries(file_system, error_number):
    for query in (
        lambda: file_system.client.exists(PATHS[0]),
        lambda: file_system.exists(PATHS[0]),
        lambda: list(file_system.walk("/team")),
        lambda: file_system.glob("/team/*/file"),
        lambda: file_system.cat(PATHS, on_error="omit"),
        lambda: file_system.get_mapper("/team").get("first/file"),
    ):
        with expect_errno(error_number):
            query()


def is_refused(file_system):
    try:
        file_system.info("/")
    except PermissionError:
        return True
    return False


def test_a_revoked_credential_shortens_no_listing(cluster, file_system):
    cluster.run_client_command("credential revoke", "team")
    wait_until(lambda: is_refused(file_system))
    expect_failing_queries(file_system, errno.EACCES)


@pytest.mark.parametrize("name", ["client.toml", "team.pem"])
def test_a_worker_that_cannot_connect_reports_no_missing_path(cluster, file_system, name):
    (cluster.directory / "team" / name).unlink()
    arguments = (file_system, errno.ENOTCONN)
    worker = multiprocessing.get_context("fork").Process(target=expect_failing_queries, args=arguments)
    worker.start()
    worker.join()
    assert worker.exitcode == 0
