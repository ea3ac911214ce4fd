"""A network namespace for each node, on one bridge.

Only call this inside a namespace of our own.
"""

import os
import subprocess

from record import wait_for

PORT = 7170


def run(*command, text=None):
    subprocess.run(command, input=text, text=True, check=True, timeout=30)


class Network:
    def __init__(self):
        self.hosts = {}
        self.holders = {}
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "name", "hub", "type", "bridge")
        run("ip", "address", "add", "10.78.0.1/24", "dev", "hub")
        run("ip", "link", "set", "dev", "hub", "up")

    def add(self, name):
        """Makes a machine, unless there is one of that name, and returns its address."""
        if name in self.hosts:
            return f"{self.hosts[name]}:{PORT}"
        number = 11 + len(self.hosts)
        self.hosts[name] = f"10.78.0.{number}"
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

    def inside(self, name):
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def cut(self, name, how, others=None):
        """Drops packets. `in` and `out` hit only the connections that one side opens."""
        peers = "{ " + ", ".join(self.hosts[n] for n in others or self.hosts if n != name) + " }"
        arriving, leaving = {
            "both": (f"ip saddr {peers} drop", f"ip daddr {peers} drop"),
            "in": (f"ip saddr {peers} tcp dport {PORT} drop", ""),
            "out": ("", f"ip daddr {peers} tcp dport {PORT} drop"),
            "lossy": ("numgen random mod 100 < 15 drop", "numgen random mod 100 < 15 drop"),
            "clients": ("ip saddr 10.78.0.1 drop", ""),
        }[how]
        rules = f"""table ip cut {{
            chain arriving {{ type filter hook input priority 0; {arriving}
            }}
            chain leaving {{ type filter hook output priority 0; {leaving}
            }}
        }}\n"""
        run(*self.inside(name), "nft", "-f", "-", text=rules)

    def heal(self, name):
        run(*self.inside(name), "nft", "delete", "table", "ip", "cut")

    def limit(self, name, rate):
        """Slows a machine's cable both ways, as in `1mbit`. None takes the limit off."""
        cable = "cable" + self.hosts[name].rsplit(".", 1)[1]
        for place, device in (([], cable), (self.inside(name), "eth0")):
            bucket = ["tbf", "rate", rate, "burst", "32k", "latency", "200ms"] if rate else []
            run(*place, "tc", "qdisc", "add" if rate else "delete", "dev", device, "root", *bucket)
