"""The Debian package, unpacked outside the checkout: its units, manual, completion, library and mount helper."""

import errno
import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, run_command, run_dcfs
from system_calls import HAS_SYNCFS, expect_errno, requires_root

# One worker runs them all, so that the package is built once.
pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("package")]


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    return next(directory.glob("*.deb"))


@pytest.fixture(scope="module")
def prefix(package):
    with tempfile.TemporaryDirectory() as root:
        run_command("dpkg-deb", "--extract", package, root)
        yield Path(root) / "usr"


def test_package_depends_on_its_libraries_but_not_on_fusermount(package):
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout
    names = [dependency.split()[0] for dependency in dependencies.split(",")]
    assert {"libfuse3-3", "libisal2", "libssl3", "liburing2"} <= set(names)
    assert "fuse3" not in names


def test_systemd_units_are_valid(prefix, tmp_path):
    for unit in (prefix / "lib/systemd/system").iterdir():
        (tmp_path / unit.name).write_text(unit.read_text().replace("=/usr/bin/", f"={prefix}/bin/"))
    assert run_command("systemd-analyze", "verify", "--man=no", *tmp_path.iterdir()).stderr == ""


def test_manual_and_completion_have_every_command_and_option(prefix):
    result = run_command("man", "--warnings", "--local-file", prefix / "share/man/man1/dcfs.1.gz")
    assert result.stderr == ""
    sections = dict(re.findall(r"^   dcfs (.+)\n((?:       .*\n|\n)+)", result.stdout, re.MULTILINE))

    def complete(*words):
        script = 'source "$0"; COMP_WORDS=(dcfs "$@"); COMP_CWORD=$#; _complete_dcfs; echo "${COMPREPLY[@]}"'
        completion = prefix / "share/bash-completion/completions/dcfs"
        environment = {"PATH": f"{prefix}/bin:{os.defpath}"}
        return run_command("bash", "-c", script, completion, *words, env=environment).stdout.split()

    def check_command(*words):
        usage, _, listing = run_dcfs(*words, "--help").stdout.partition("Subcommands:")
        subcommands = re.findall(r"^  (\S+)", listing, re.MULTILINE)
        assert not subcommands or complete(*words, "") == subcommands
        for subcommand in subcommands:
            check_command(*words, subcommand)
        if not subcommands:
            options = set(re.findall(r"^  (?:-\w,)?(--[\w-]+)", usage, re.MULTILINE))
            assert options <= set(complete(*words, "--"))
            assert all(option in sections[" ".join(words)] for option in options - {"--help"})

    check_command()
    assert complete("cluster", "up", "--dir", "x", "--drive-s") == ["--drive-size"]
    assert complete("config", "set", "rebuild.gr") == ["rebuild.grace_period"]


def test_program_builds_against_the_packaged_library(prefix, cluster, tmp_path):
    environment = {**os.environ, "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig", "LD_LIBRARY_PATH": f"{prefix}/lib"}
    flags = run_command("pkg-config", "--cflags", "--libs", "dcfs", env=environment).stdout.split()
    source = prefix / "share/doc/dcfs/examples/copy_in.c"
    run_command("clang-19", source, "-o", tmp_path / "copy_in", *flags)
    with open(source) as input_file:
        run_command(tmp_path / "copy_in", "/copy", stdin=input_file, env={**environment, "DCFS_CONFIG": cluster.config})
    assert (cluster.mount() / "copy").read_bytes() == (REPOSITORY / "examples/copy_in.c").read_bytes()


@requires_root
def test_mount_helper_applies_the_options_of_fstab(prefix, cluster):
    (cluster.mount() / "file").write_text("text")
    mount_point, log = cluster.directory / "with space", cluster.directory / "logs/helper.log"
    mount_point.mkdir()
    config = shutil.copy(cluster.config, cluster.directory / "a,b.toml")

    def run_helper(options):
        return run_command(prefix / "sbin/mount.dcfs", config, mount_point, "-n", "-o", options, check=False, env={})

    refusal = run_helper(f"noexce,log={log}")
    assert refusal.returncode == 32 and "did you mean 'noexec'" in refusal.stderr
    assert run_helper(f"ro,noexec,noatime,_netdev,nofail,x-systemd.automount,log={log}").returncode == 0
    try:
        expected = [str(config), "fuseblk.dcfs" if HAS_SYNCFS else "fuse.dcfs"]
        assert run_command("findmnt", "-no", "SOURCE,FSTYPE", mount_point).stdout.split() == expected
        assert os.statvfs(mount_point).f_flag & os.ST_NOEXEC
        assert (mount_point / "file").read_text() == "text"
        with expect_errno(errno.EROFS):
            (mount_point / "file").write_text("other")
        assert run_helper(f"rw,remount,_netdev,nofail,x-systemd.automount,log={log}").returncode == 0
        (mount_point / "file").write_text("other")
        assert run_helper("ro,remount").returncode == 0
        assert os.statvfs(mount_point).f_flag & (os.ST_RDONLY | os.ST_NOSUID) == os.ST_RDONLY | os.ST_NOSUID
    finally:
        run_command("umount", mount_point)


@requires_root
def test_mount_helper_needs_the_privileges_or_the_option_unprivileged(prefix, cluster):
    mount_point, log_option = cluster.directory / "helper", f"log={cluster.directory}/logs/helper.log"
    mount_point.mkdir()
    command = ["setpriv", "--bounding-set=-sys_ptrace", prefix / "sbin/mount.dcfs", cluster.config, mount_point]
    refusal = run_command(*command, "-o", log_option, check=False)
    assert refusal.returncode == 32 and "lacks CAP_SYS_PTRACE" in refusal.stderr
    run_command(*command, "-o", f"unprivileged,{log_option}")
    try:
        assert mount_point.is_mount()
    finally:
        run_command("umount", mount_point)
