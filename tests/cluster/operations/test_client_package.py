"""The self-contained client, in a root that has nothing but glibc 2.34."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, make_data, run_command, wait_until
from system_calls import requires_root
from worker import IN_HOST_NETWORK

GLIBC_FILE_NAMES = ["libc.so.6", "libdl.so.2", "libm.so.6", "libpthread.so.0", "librt.so.1", "ld-linux-x86-64.so.2"]


def create_root(directory):
    prefix, root = directory / "glibc", directory / "root"
    options = ["--yes", "--override-channels", "--channel", "conda-forge", "--prefix", prefix]
    run_command(*IN_HOST_NETWORK, "micromamba", "create", *options, "sysroot_linux-64=2.34", "libgcc=15")
    (root / "lib64").mkdir(parents=True)
    for name in GLIBC_FILE_NAMES:
        shutil.copy(prefix / "x86_64-conda-linux-gnu/sysroot/lib64" / name, root / "lib64")
    shutil.copy(prefix / "lib/libgcc_s.so.1", root / "lib64")
    return root


def check_symbols(prefix):
    libraries = [prefix / "lib/libdcfs.so.1", *prefix.glob("lib/dcfs/*.so*")]
    undefined_symbols = run_command("nm", "--dynamic", "--undefined-only", *prefix.glob("bin/*"), *libraries).stdout
    requirements = re.findall(r"(\S+)@GLIBC_2\.(\d+)", undefined_symbols)
    assert requirements and [name for name, version in requirements if int(version) > 34] == []
    libraries = [library for library in libraries if "jemalloc" not in library.name]  # Only the programs load it.
    defined_symbols = run_command("nm", "--dynamic", "--defined-only", *libraries).stdout
    assert " T dcfs_connect" in defined_symbols and re.findall(r" [TWVuBDR] (?!dcfs[._])\S+", defined_symbols) == []


@requires_root
@pytest.mark.skipif(not shutil.which("micromamba"), reason="scripts/build-client needs micromamba")
@pytest.mark.slow
def test_the_mount_the_commands_and_the_library_need_only_glibc_2_34(cluster, tmp_path):
    script_path = REPOSITORY / "packaging/package-client"
    tarball, package = run_command(*IN_HOST_NETWORK, script_path, BUILD_DIRECTORY, tmp_path).stdout.split()
    root = create_root(tmp_path)
    run_command("dpkg-deb", "--extract", package, root)
    run_command("tar", "--extract", "--file", tarball, "--directory", root)
    check_symbols(root / "usr")
    source = root / "usr/share/doc/dcfs/examples/copy_in.c"
    flags = [f"--sysroot={tmp_path}/glibc/x86_64-conda-linux-gnu/sysroot", "--gcc-toolchain=/usr", "-fuse-ld=lld"]
    flags += [f"-I{root}/usr/include", f"-L{root}/usr/lib", "-ldcfs", "-static-libgcc", "-Wl,-rpath,/usr/lib"]
    run_command("clang-19", source, "-o", root / "copy_in", *flags)

    script = 'for path in /proc /dev /sys; do mount --rbind --mkdir $path "$0$path"; done; exec chroot "$0" "$@"'
    in_root = ["env", f"DCFS_CONFIG={cluster.config}", "unshare", "--mount", "sh", "-ec", script, root]
    unpacked_program = f"/{Path(tarball).name.removesuffix('.tar.gz')}/bin/dcfs"
    assert "healthy" in run_command(*in_root, unpacked_program, "status").stdout
    run_command(*in_root, "/copy_in", "/from-library", input="text")

    (root / "mnt").mkdir()
    data = make_data(9 << 20, 1)
    with subprocess.Popen([*in_root, "/usr/bin/dcfs", "mount", "--foreground", "/mnt"]) as process:
        try:
            mount_point = Path(f"/proc/{process.pid}/root/mnt")
            wait_until(lambda: process.poll() is not None or (mount_point / "from-library").exists())
            assert (mount_point / "from-library").read_text() == "text"
            (mount_point / "from-mount").write_bytes(data)
        finally:
            process.terminate()
    assert process.returncode == 0
    assert (cluster.mount() / "from-mount").read_bytes() == data


@pytest.mark.parametrize("text", ['PRUNEFS="NFS afs"\n', '# PRUNEFS="x"\nPRUNEFS = "NFS afs"\n', 'PRUNEPATHS="/tmp"'])
def test_mounts_are_excluded_from_updatedb_once(text, tmp_path):
    config = tmp_path / "updatedb.conf"
    config.write_text(text)
    for _ in range(2):
        run_command(REPOSITORY / "packaging/exclude-from-updatedb", config)
    (types,) = re.findall(r'^PRUNEFS *= *"(.*)"$', config.read_text(), re.MULTILINE)
    assert types.split() == ["fuse.dcfs", "fuseblk.dcfs", *re.findall("NFS|afs", text)]
