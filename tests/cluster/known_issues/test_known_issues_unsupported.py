"""Open bugs whose fix needs a new stored format or trust model."""

import os
import struct
import subprocess

from known_issue import expect_known_failure, mark_known_issue
from system_calls import NOBODY
from test_metadata_recovery import erase_stores, list_replica_stores

# The tag, permissions and id of each entry of a POSIX access control list, as Linux stores them.
ACL_VERSION = 2
NO_ID = 0xFFFFFFFF
OWNER, NAMED_USER, OWNING_GROUP, MASK, OTHERS = 0x01, 0x02, 0x04, 0x10, 0x20


@mark_known_issue("a recovery skips 2^38 inode ids")
def test_inode_numbers_fit_32_bits_after_a_recovery(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", servers=8, drive_size="64MiB")
    mount = cluster.mount()
    (mount / "before").touch()
    erase_stores(cluster, list_replica_stores(cluster, 1)[:3])
    cluster.run_client_command("metadata recover-quorum")
    (mount / "after").touch()
    with expect_known_failure():
        assert (mount / "after").stat().st_ino < 2**32


@mark_known_issue("a mount refuses access control lists, and cp then gives the group the list's mask")
def test_a_copy_of_a_file_with_an_access_control_list_is_not_more_permissive(cluster, tmp_path):
    source, target = tmp_path / "source", cluster.mount() / "target"
    source.touch()
    entries = [
        (OWNER, 6, NO_ID),
        (NAMED_USER, 4, NOBODY),
        (OWNING_GROUP, 0, NO_ID),
        (MASK, 4, NO_ID),
        (OTHERS, 0, NO_ID),
    ]
    access_list = struct.pack("<I", ACL_VERSION) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(source, "system.posix_acl_access", access_list)
    subprocess.run(["cp", "-a", source, target], check=False)
    has_access_list = "system.posix_acl_access" in os.listxattr(target)
    with expect_known_failure():
        assert has_access_list or not target.stat().st_mode & 0o040


@mark_known_issue("the keys of the administrator and of the servers have no record that could be revoked")
def test_the_key_of_the_administrator_can_be_revoked(cluster):
    result = cluster.run_client_command("credential revoke", "administrator", check=False)
    with expect_known_failure():
        assert result.returncode == 0
