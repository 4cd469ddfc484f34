"""Client.write_file() has the effect of open(), write() and close()."""

import errno

from harness import KIB, MIB, import_package, make_data
from system_calls import expect_errno


def test_write_file_creates_and_replaces_files(cluster):
    mount = cluster.mount()
    with import_package().Client(cluster.config) as client:
        for size in (0, 1, 110 * KIB, 4 * MIB, 4 * MIB + 1):
            path, data = mount / str(size), make_data(size, 1)
            client.write_file(path.name, data, 0o600, exclusive=True)
            status = path.stat()
            assert (path.read_bytes(), status.st_mode & 0o777) == (data, 0o600)
            assert status.st_blocks * 512 >= size
            with expect_errno(errno.EEXIST):
                client.write_file(path.name, b"other", exclusive=True)
        client.write_file(path.name, b"short")
        assert (path.read_bytes(), path.stat().st_ino) == (b"short", status.st_ino)
        client.symlink("target", "/link")
        client.write_file("/link", b"data")
        assert (mount / "target").read_bytes() == b"data"
        for name, error_number in ("/", errno.EISDIR), ("/new/", errno.EISDIR), ("/absent/file", errno.ENOENT):
            with expect_errno(error_number):
                client.write_file(name, b"data")
    cluster.run_client_command("fsck")
