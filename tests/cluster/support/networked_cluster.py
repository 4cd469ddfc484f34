"""A cluster whose servers each have their own network namespace, so that they can be cut off. It needs root."""

import os
import re
import shutil
import subprocess

from harness import DCFS, Cluster, run_command, wait_until

PORTS_PER_SERVER = 4


def enter_namespace(holder):
    return ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]


def configure_network(holder, *commands):
    run_command(*enter_namespace(holder), "ip", "-batch", "-", input="\n".join(commands))


class NetworkedCluster(Cluster):
    """The clients share a namespace with a bridge, to which each server has a link. The host's network is untouched."""

    def __init__(self, directory, base_port):
        super().__init__(directory, base_port)
        self.processes = []
        self.hub = self.create_namespace()
        self.client_command = [*enter_namespace(self.hub), DCFS]

    def create_namespace(self):
        """Returns a process that keeps a new namespace alive."""
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        self.processes.append(holder)
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        configure_network(holder, "link set dev lo up")
        return holder

    def create(self, *settings, servers=12):
        # A local cluster provides the credentials and the configuration files.
        super().create(servers=servers)
        self.run_cluster_command("down")
        for path in [self.config, *self.directory.glob("config/*.toml")]:
            path.write_text(re.sub(r"127\.0\.0\.1:(\d+)", self.translate_address, path.read_text()))
        configure_network(
            self.hub, "link add name hub type bridge", "address add 192.0.2.1/24 dev hub", "link set dev hub up"
        )
        for server in self.get_servers():
            shutil.rmtree(server["directory"])
            self.start_server(server["id"])
        wait_until(lambda: all("is listening" in log.read_text() for log in self.directory.glob("logs/server-*.log")))
        self.run_client_command("init", *settings)

    def translate_address(self, match):
        return f"192.0.2.{(int(match[1]) - self.base_port) // PORTS_PER_SERVER + 2}:{match[1]}"

    def start_server(self, server_id):
        holder = self.create_namespace()
        configure_network(
            self.hub,
            f"link add name port{server_id} type veth peer name uplink netns {holder.pid}",
            f"link set dev port{server_id} master hub up",
        )
        configure_network(holder, f"address add 192.0.2.{server_id + 2}/24 dev uplink", "link set dev uplink up")
        command = [DCFS, "server", "--config", self.directory / f"config/server-{server_id}.toml"]
        with open(self.directory / f"logs/server-{server_id}.log", "w") as log:
            self.processes.append(subprocess.Popen([*enter_namespace(holder), *command], stderr=log))

    def cut_off_servers(self, *server_ids):
        """Drops all of their packets silently."""
        configure_network(self.hub, *(f"link set dev port{server_id} nomaster" for server_id in server_ids))

    def shut_down(self):
        logs = super().shut_down()
        for process in self.processes:
            process.kill()
            process.wait()
        return logs
