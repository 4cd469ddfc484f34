"""The paths that `dcfs fsck --json` prints."""

import json
import os

from harness import make_data


def test_json_names_a_path_that_is_not_utf8_exactly(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=1h")
    mount = cluster.mount()
    names = [b"caf\xe9", "caf\u00e9".encode(), b"\\u0000\xff"]
    (mount / "file").write_bytes(make_data(100, "file"))
    victim = cluster.locate("/file")[0]["pieces"][0]["server"]
    cluster.kill_servers(victim)
    cluster.wait_for_state(victim, "down")

    path = mount / "file"
    for name in names:
        path = path.rename(mount / os.fsdecode(name))
        [file] = json.loads(cluster.run_client_command("fsck", "--json", check=False).stdout)["affected_files"]
        assert os.fsencode(file["path"]) == bytes.fromhex(file["path_hex"]) == b"/" + name
