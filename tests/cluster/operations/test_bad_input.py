"""Bad input gets an error that names the cause, and damages nothing."""

import filecmp
import shutil
import socket

import pytest
from harness import run_dcfs


def assert_refused(result, *causes):
    assert result.returncode > 0
    for cause in causes:
        assert str(cause) in result.stderr


@pytest.mark.parametrize(
    ("arguments", "options", "cause"),
    [
        (["--sevrers", "3"], {}, "--sevrers"),
        ([], {"servers": 4}, "too few servers"),
        (["--racks", "3"], {}, "too few racks"),
        ([], {"drive_size": "12parsecs"}, "12parsecs"),
        ([], {"drive_size": "1MiB"}, "minimum"),
        (["--set", "rebuild.grace=1s"], {}, "rebuild.grace_period"),
        (["--set", "layout.codek=clay"], {}, "did you mean 'layout.codec'?"),
        (["--set", "rebuild.grace_period=soon"], {}, "soon"),
    ],
)
def test_bad_flags_create_nothing(prepare_cluster, arguments, options, cause):
    cluster = prepare_cluster()
    assert_refused(cluster.create(*arguments, **options, check=False), cause)
    assert not list(cluster.directory.iterdir())


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('servers = ["127.0.0.1:1"\ncredential = "x"', "client.toml:2"),
        ('servrs = ["127.0.0.1:1"]', "servrs: unknown key; did you mean 'servers'?"),
        ("colour = 1", "colour: unknown key; expected one of servers, credential"),
        ('[client]\nservers = ["127.0.0.1:1"]', "client: the file has no sections"),
        ("memory_limit = 2GiB  # Unquoted.\r\n", 'did you mean memory_limit = "2GiB"?'),
        ('servers = "127.0.0.1:1, 127.0.0.1:2"', "servers: '127.0.0.1:1, 127.0.0.1:2' is not one HOST:PORT"),
        (
            'servers = "h:1"\ncredential = "x"\nmemory_limit = "2G"',
            'memory_limit: invalid size "2G": did you mean 2GiB',
        ),
        ('servers = ["localhost"]\ncredential = "x"', "'localhost' is not HOST:PORT"),
        ('servers = ["127.0.0.1:1"]', "credential"),
        ('servers = ["127.0.0.1:1"]\ncredential = "absent.pem"', "absent.pem"),
        ('servers = ["127.0.0.1:1"]\ncredential = "x"\nmemory_limit = "1MiB"', "memory_limit"),
    ],
)
def test_malformed_config_names_the_cause(tmp_path, text, cause):
    (tmp_path / "client.toml").write_text(text)
    assert_refused(run_dcfs("status", "--config", tmp_path / "client.toml", check=False), cause)


def test_config_tolerates_line_endings_case_and_spaces(cluster):
    text = cluster.config.read_text().replace("servers =", "  Servers   =").replace("\n", "\r\n")
    cluster.config.write_bytes(b"\xef\xbb\xbf" + text.encode())
    cluster.run_client_command("config set", " Rebuild.Grace_Period", " 7 S ")
    assert "7.00 s" in cluster.run_client_command("config list").stdout


def test_busy_port_is_named_and_a_retry_works(prepare_cluster):
    cluster = prepare_cluster()
    busy_port = cluster.base_port + 9
    with socket.create_server(("127.0.0.1", busy_port)):
        assert_refused(cluster.create(servers=5, check=False), busy_port, "in use")
    assert not list(cluster.directory.iterdir())
    cluster.create(servers=5)
    assert cluster.get_status()["health"] == "healthy"


def test_drive_and_credential_of_another_cluster_are_refused(prepare_cluster):
    cluster, other = prepare_cluster(), prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    other.create(servers=5, drive_size="64MiB")
    other.run_cluster_command("down")

    cluster.kill_servers(2)
    foreign_drive, drive = other.get_servers()[2]["drives"][0], cluster.get_servers()[2]["drives"][0]
    shutil.copyfile(foreign_drive, drive)
    assert_refused(cluster.run_cluster_command("start", "--server", 2, check=False), "drive-0", "cluster")
    assert filecmp.cmp(foreign_drive, drive, shallow=False)

    cluster.config.write_text(cluster.config.read_text().replace(str(cluster.directory), str(other.directory)))
    assert_refused(cluster.run_client_command("status", check=False), "credential")


def test_client_credential_cannot_change_settings(cluster):
    cluster.config.write_text(cluster.config.read_text().replace("administrator.pem", "client.pem"))
    assert_refused(cluster.run_client_command("config set", "rebuild.grace_period", "1s", check=False), "administrator")


def test_an_integer_with_a_leading_zero_is_decimal(cluster):
    assert_refused(cluster.run_client_command("drain", "--server", "013", check=False), "server 13")


def test_an_empty_argument_is_refused(cluster):
    for command, *arguments in (
        ("maintenance enter", "--server", ""),
        ("drain", "--no-wait", "--server", ""),
        ("drain", "--no-wait", "--server", "1", "--drive", ""),
        ("metadata backup", ""),
    ):
        assert_refused(cluster.run_client_command(command, *arguments, check=False), "is empty")
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"in_service"}


def test_a_second_mount_on_one_mount_point_is_refused(cluster):
    mount_point = cluster.mount()
    (cluster.directory / "link").symlink_to(mount_point)
    for path in (mount_point, f"{cluster.directory}/link/"):
        result = cluster.run_client_command("mount", path, check=False)
        assert result.returncode == 1 and f"already mounted on {mount_point}" in result.stderr


def test_locate_resolves_a_path_as_a_mount_does(cluster):
    mount = cluster.mount()
    (mount / "run/step").mkdir(parents=True)
    (mount / "run/config").write_bytes(bytes(100))
    (mount / "config").write_bytes(bytes(7))
    (mount / "latest").symlink_to("run/step")
    assert [stripe["length"] for stripe in cluster.locate("/latest/../config")] == [100]
    assert cluster.run_client_command("locate", "/missing/../config", check=False).returncode == 1


def test_config_get_and_locate_explain_a_wrong_name(cluster):
    cluster.run_client_command("config set", "rebuild.grace_period", "7s")
    assert cluster.run_client_command("config get", "Rebuild.Grace_Period").stdout == "7.00 s\n"
    result = cluster.run_client_command("config get", "rebuild.grace_perod", check=False)
    assert "did you mean 'rebuild.grace_period'" in result.stderr
    assert "without a mount point" in cluster.run_client_command("locate", "/mnt/dcfs/file", check=False).stderr


def test_cancelling_a_drain_ends_no_maintenance(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    cluster.run_client_command("maintenance enter", "--server", 1)
    assert_refused(cluster.run_client_command("drain", "--server", 1, "--cancel", check=False), "maintenance leave")
    assert cluster.get_status()["servers"][1]["mode"] == "maintenance"


def test_a_duration_setting_is_shown_exactly(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=100s", servers=5, drive_size="64MiB")
    assert cluster.run_client_command("config get", "rebuild.grace_period").stdout == "100 s\n"
