"""Roles, encryption and connection limits, observed on the wire of a running cluster (docs/design/network.md)."""

import contextlib
import os
import re
import resource
import select
import socket
import ssl
import struct
import threading
import time
from pathlib import Path

import pytest
from harness import KIB, MIB, REPOSITORY, compute_crc32c, make_data, run_dcfs, wait_until

WIRE_VERSION = 2
CONTROL_HELLO = b"DCFS%c\x00\x01\x00" % WIRE_VERSION
FRAME_HEADER = struct.Struct("<BBHIIIQQ36x")
# Every other method must refuse a client. Add a name only if a client that misuses it cannot change the cluster's
# membership or settings, or delete pieces.
CLIENT_METHODS = """
    AcquireSpaceCredit AcquireWriteLease AllocateStripeIds AnnounceSize CancelCall CloseSession Commit CreateInode
    DescribeServer ForwardCall GetAttributes GetCapacity GetClientStatistics GetClusterStatus GetExtendedAttributes
    GetExtents GetGroups GetRaftStatus GetShardStatistics Link ListEvents Lookup OpenSession Ping ProbeDrives
    ReadDirectory ReadPiece ReleaseLeases Remove Rename RenewSession ReportClientStatistics SetAttributes
    SetExtendedAttribute SetLock VerifyPieces WaitForRecalls WatchManagerMap WatchMap WritePiece
    GetBusiestClients GetShardUsage ListClients ListTrash ListVolumes ProbeRelay PurgeTrashEntry RelayLeaderCall
    SummarizeTrees
"""


def compute_method_id(name):
    value = 0xCBF29CE484222325
    for byte in f"dcfs.proto.{name}".encode():
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


def encode_header(method, message_size, message_checksum):
    header = FRAME_HEADER.pack(WIRE_VERSION, 0, 0, message_size, 0, message_checksum, 1, compute_method_id(method))
    return header + struct.pack("<I", compute_crc32c(header))


def connect_tls(port, credential, maximum_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.maximum_version = maximum_version
    if credential:
        context.load_cert_chain(credential)
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=30))
    connection.sendall(CONTROL_HELLO)
    if connection.recv(len(CONTROL_HELLO)) != CONTROL_HELLO:
        raise ConnectionResetError
    return connection


def call_method(connection, method, message=b""):
    """Returns the text of the error, or an empty string."""
    connection.sendall(encode_header(method, len(message), compute_crc32c(message)) + message)
    with connection.makefile("rb") as stream:
        _, error_code, _, message_size, *_ = FRAME_HEADER.unpack_from(stream.read(FRAME_HEADER.size + 4))
        response = stream.read(message_size)
    return response.decode() if error_code else ""


def is_closed_by_peer(connection):
    with contextlib.suppress(ConnectionError):
        while connection.recv(64 * KIB):
            pass
    return True


def get_port(server):
    return int(server["address"].split(":")[1])


def get_resident_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


@pytest.fixture
def cluster(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    return cluster


def test_client_credential_is_refused_every_method_that_changes_the_cluster(cluster):
    definitions = "".join(path.read_text() for path in REPOSITORY.glob("proto/*.proto"))
    methods = set(re.findall(r"^message (\w+) {\n(?:(?:  .*)?\n)*?  message Request", definitions, re.MULTILINE))
    privileged_methods = methods - set(CLIENT_METHODS.split())
    assert {"DeleteStripes", "Heartbeat", "SetSetting", "StoreRebuiltPiece"} <= privileged_methods
    server = cluster.get_servers()[0]
    control, data = (
        connect_tls(get_port(server) + offset, cluster.directory / "credentials/client.pem") for offset in (0, 1)
    )
    address = server["address"].encode()
    for method in sorted(privileged_methods):
        forwarded = b"\x0a%c%s\x11%s\x20\x7f" % (len(address), address, struct.pack("<Q", compute_method_id(method)))
        errors = [call_method(control, method), call_method(data, method)]
        assert any("the caller has the client role" in error for error in errors), method
        errors.append(call_method(control, "ForwardCall", forwarded))
        assert all("has the client role" in error or "is not registered" in error for error in errors), method


def test_credentials_are_private_and_a_server_needs_its_own(cluster):
    credentials = cluster.directory / "credentials"
    assert [path.stat().st_mode & 0o777 for path in credentials.iterdir()] == [0o600] * 3
    (credentials / "client.pem").chmod(0o644)
    assert "chmod 600" in cluster.run_client_command("status", check=False).stderr
    (credentials / "client.pem").chmod(0o640)
    cluster.run_client_command("status")

    cluster.kill_servers(0)
    for role in ("client", "administrator"):
        (credentials / "server.pem").write_bytes((credentials / f"{role}.pem").read_bytes())
        assert "not a server credential" in cluster.run_cluster_command("start", "--server", 0, check=False).stderr


@pytest.mark.parametrize("port_offset", [0, 1])
def test_both_ports_require_tls_1_3_and_a_certificate_and_bound_messages(cluster, port_offset):
    port, credential = get_port(cluster.get_servers()[0]) + port_offset, cluster.directory / "credentials/client.pem"
    for arguments in [(credential, ssl.TLSVersion.TLSv1_2), (None,)]:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            connect_tls(port, *arguments)
    connection = connect_tls(port, credential)
    assert connection.version() == "TLSv1.3" and call_method(connection, "Ping") == ""
    connection.sendall(encode_header("Ping", 16 * MIB + 1, 0))
    assert is_closed_by_peer(connection)


def test_unauthenticated_connections_are_dropped_within_bounded_memory(cluster):
    def make_record(content):
        return b"\x16\x03\x01" + struct.pack(">H", len(content)) + content

    # Silence, text, a ClientHello that claims 16 MiB, and one that claims 128 KiB and stops after 112.
    payloads = [
        b"",
        b"GET / HTTP/1.1\r\n\r\n",
        make_record(b"\x01\xff\xff\xff" + bytes(16000)) * 8,
        make_record(b"\x01\x02\x00\x00" + bytes(16000)) + make_record(bytes(16000)) * 6,
    ]
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    server, mount = cluster.get_servers()[0], cluster.mount()
    established = connect_tls(get_port(server), cluster.directory / "credentials/client.pem")
    initial_bytes = get_resident_bytes(server["pids"][0], "VmRSS")
    with contextlib.ExitStack() as stack:
        connections = []
        for payload in payloads * 250 + payloads[-1:] * 1500:
            connections.append(stack.enter_context(socket.create_connection(("127.0.0.1", get_port(server)), 30)))
            with contextlib.suppress(ConnectionError, BlockingIOError):
                os.write(connections[-1].fileno(), payload)
        assert call_method(established, "Ping") == ""
        (mount / "file").write_bytes(b"text")
        assert all(is_closed_by_peer(connection) for connection in connections)
    assert get_resident_bytes(server["pids"][0], "VmHWM") - initial_bytes < 256 * MIB
    assert cluster.get_status()["health"] == "healthy"


def make_client_hello():
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="server").do_handshake()
    return output.read()


@pytest.mark.parametrize(
    ("connection_count", "source_host", "payload"),
    [(3500, "127.0.0.1", b""), (1100, "127.0.0.1", b"\x16"), (1100, "127.0.0.9", make_client_hello())],
    ids=["silence", "one_byte", "client_hello"],
)
def test_stalled_connections_do_not_delay_a_handshake(prepare_cluster, connection_count, source_host, payload):
    def measure_handshake_duration():
        with contextlib.ExitStack() as stack:
            start_time = time.monotonic()
            for _ in range(connection_count):
                stack.enter_context(socket.create_connection(("127.0.0.1", port), 30, (source_host, 0))).send(payload)
            stack.enter_context(connect_tls(port, cluster.directory / "credentials/client.pem"))
            return time.monotonic() - start_time

    cluster = prepare_cluster()
    cluster.create(servers=5, drive_size="64MiB")
    port = get_port(cluster.get_servers()[0])
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # Connections that keep their slots do so for 3 s, so no attempt could succeed. Load can only lengthen an attempt.
    assert any(measure_handshake_duration() < 2 for _ in range(4))


@contextlib.contextmanager
def record_traffic(ports):
    """Relays 127.0.0.2:PORT to 127.0.0.1:PORT, and yields the bytes of each direction of each connection."""
    listeners = [socket.create_server(("127.0.0.2", port)) for port in ports]
    recordings, is_done = [], threading.Event()

    def relay(source, destination):
        recordings.append(recording := bytearray())
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                recording += data
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while not is_done.is_set():
            for listener in select.select(listeners, [], [], 0.1)[0]:
                with contextlib.suppress(OSError):
                    ends = listener.accept()[0], socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
                    for direction in (ends, ends[::-1]):
                        threading.Thread(target=relay, args=direction, daemon=True).start()

    thread = threading.Thread(target=accept_connections)
    thread.start()
    try:
        yield recordings
    finally:
        is_done.set()
        thread.join()
        for listener in listeners:
            listener.close()


@pytest.mark.parametrize("encrypts_pieces", [False, True])
def test_metadata_is_always_encrypted_and_file_data_by_default(cluster, encrypts_pieces):
    setting = "" if encrypts_pieces else "encrypt_piece_traffic = false\n"
    ports = [get_port(server) + offset for server in cluster.get_servers() for offset in (0, 1)]
    cluster.run_cluster_command("down")
    for config in cluster.directory.glob("config/*.toml"):
        text = re.sub(r"(?m)^(address = .)127\.0\.0\.1", r"\g<1>127.0.0.2", config.read_text())
        config.write_text(f'{text}listen_host = "127.0.0.1"\n{setting}')
    name, data = "confidential-file-name", make_data(MIB, 1)
    with record_traffic(ports) as recordings:
        cluster.run_cluster_command("up")
        wait_until(lambda: all("127.0.0.2" in server["address"] for server in cluster.get_status()["servers"]))
        (cluster.mount() / name).write_bytes(data)
        assert (cluster.mount() / name).read_bytes() == data
    assert sum(map(len, recordings)) > 2 * len(data)
    assert not any(name.encode() in recording for recording in recordings)
    assert any(data[:64] in recording for recording in recordings) != encrypts_pieces


def test_status_page_listens_on_loopback_by_default():
    assert re.search(r"--listen \S+=127\.0\.0\.1:", run_dcfs("monitor", "--help").stdout)
    assert "LISTEN_ADDRESS=127.0.0.1:" in (REPOSITORY / "packaging/dcfs-monitor.service").read_text()
