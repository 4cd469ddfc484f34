"""The helper that mount(8) runs for the type dcfs."""

import shutil

from harness import REPOSITORY, run_command


def test_a_remount_uses_the_system_call_that_ignores_the_options_of_dcfs(tmp_path):
    for name in ("bin", "sbin"):
        (tmp_path / name).mkdir()
    helper = shutil.copy(REPOSITORY / "packaging/mount.dcfs", tmp_path / "sbin")
    (tmp_path / "bin/mount").write_text('#!/bin/sh\necho "$LIBMOUNT_FORCE_MOUNT2" "$@"\n')
    (tmp_path / "bin/mount").chmod(0o755)
    result = run_command("sh", helper, "client.toml", tmp_path, "-o", "remount,ro,io_timeout=unlimited")
    assert result.stdout.startswith("always --internal-only") and "-o remount -o ro" in result.stdout
