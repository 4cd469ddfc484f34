"""Clients whose configuration has host names. Run as a script, this is the part inside the namespaces."""

import os
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from harness import Cluster, run_command


def answer_queries(listener):
    """Answers every A query with 127.0.0.1, and every other query with no record."""
    while True:
        query, peer = listener.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        is_address_query = question.endswith(b"\0\1\0\1")
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if is_address_query else b""
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([is_address_query]) + bytes(4)
        listener.sendto(header + question + record, peer)


def connect_with_silent_name_server(directory):
    run_command("ip", "link", "set", "lo", "up")
    resolver_config = directory / "resolv.conf"
    resolver_config.write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:20\n")
    run_command("mount", "--bind", resolver_config, "/etc/resolv.conf")
    listeners = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
    listeners[0].bind(("127.0.0.2", 53))
    listeners[1].bind(("127.0.0.3", 53))
    threading.Thread(target=answer_queries, args=(listeners[1],), daemon=True).start()
    cluster = Cluster(directory / "cluster", base_port=20000)
    try:
        cluster.create(servers=5, drive_size="64MiB")
        cluster.config.write_text(cluster.config.read_text().replace("127.0.0.1:", "storage.test:"))
        assert len(cluster.get_status()["servers"]) == 5
    finally:
        cluster.shut_down()


@pytest.mark.skipif(os.geteuid() != 0, reason="creates network and mount namespaces")
def test_a_new_client_connects_while_the_first_name_server_is_silent(tmp_path):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(["unshare", "--net", "--mount", sys.executable, __file__, tmp_path], check=True, env=environment)


if __name__ == "__main__":
    connect_with_silent_name_server(Path(sys.argv[1]))
