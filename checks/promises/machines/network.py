"""The machines that nodes run on."""

import os
import random
import socket
import subprocess
from contextlib import suppress

from ..record import wait_for

PORT = 7170


def run(*command: str, text: str | None = None) -> None:
    subprocess.run(command, input=text, text=True, check=True, timeout=30)


class Loopback:
    """Ports of this machine, below those that a connection could take while a node is off."""

    def __init__(self) -> None:
        self.claims: list[socket.socket] = []

    def add(self, name: str) -> str:
        self.claims.append(claim := socket.socket(socket.AF_UNIX))
        while True:
            port = random.randrange(10_000, 12_000)
            with suppress(OSError), socket.create_server(("127.0.0.1", port)):
                claim.bind(f"\0fabricwise-promises-{port}")  # against the phases beside this one
                return f"127.0.0.1:{port}"

    def inside(self, name: str) -> list[str]:
        return []


class Network:
    """A network namespace for each node, on one bridge, inside a namespace of our own."""

    def __init__(self) -> None:
        if os.getpid() != 1:
            raise RuntimeError("this phase needs namespaces of its own")
        self.hosts: dict[str, str] = {}
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "name", "hub", "type", "bridge")
        run("ip", "address", "add", "10.77.0.1/24", "dev", "hub")
        run("ip", "link", "set", "dev", "hub", "up")

    def add(self, name: str) -> str:
        """Makes a machine, unless there is one of that name, and returns its address."""
        if name in self.hosts:
            return f"{self.hosts[name]}:{PORT}"
        number = 11 + len(self.hosts)
        self.hosts[name] = f"10.77.0.{number}"
        holder = self.holders[name] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        ours = os.readlink("/proc/self/ns/net")
        if not wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != ours, 10):
            raise RuntimeError("no network namespace was made")
        cable = f"cable{number}"
        peer = ["peer", "name", "eth0", "netns", str(holder.pid)]
        run("ip", "link", "add", "name", cable, "type", "veth", *peer)
        run("ip", "link", "set", "dev", cable, "master", "hub", "up")
        steps = f"link set lo up\naddress add {self.hosts[name]}/24 dev eth0\nlink set eth0 up\n"
        run(*self.inside(name), "ip", "-batch", "-", text=steps)
        return f"{self.hosts[name]}:{PORT}"

    def inside(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def cut(self, name: str, how: str, others: str | None = None) -> None:
        """Drops packets. `in` and `out` hit only the connections that one side opens."""
        peers = "{ " + ", ".join(self.hosts[n] for n in others or self.hosts if n != name) + " }"
        arriving, leaving = {
            "both": (f"ip saddr {peers} drop", f"ip daddr {peers} drop"),
            "in": (f"ip saddr {peers} tcp dport {PORT} drop", ""),
            "out": ("", f"ip daddr {peers} tcp dport {PORT} drop"),
            "lossy": ("numgen random mod 100 < 15 drop", "numgen random mod 100 < 15 drop"),
            "clients": ("ip saddr 10.77.0.1 drop", ""),
        }[how]
        rules = f"""table ip cut {{
            chain arriving {{ type filter hook input priority 0; {arriving}
            }}
            chain leaving {{ type filter hook output priority 0; {leaving}
            }}
        }}\n"""
        run(*self.inside(name), "nft", "-f", "-", text=rules)

    def heal(self, name: str) -> None:
        run(*self.inside(name), "nft", "delete", "table", "ip", "cut")

    def limit(self, name: str, rate: str | None) -> None:
        """Slows a machine's cable both ways, as in `1mbit`. None takes the limit off."""
        cable = "cable" + self.hosts[name].rsplit(".", 1)[1]
        for place, device in (([], cable), (self.inside(name), "eth0")):
            bucket = ["tbf", "rate", rate, "burst", "32k", "latency", "200ms"] if rate else []
            run(*place, "tc", "qdisc", "add" if rate else "delete", "dev", device, "root", *bucket)
