"""Real FRR routers and their racks, each in a network namespace."""

import contextlib
import ctypes
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .plan import ADAPTER, LEAVES, ROUTERS, SPINES, Files, hosts, number, peers, rack

DAEMONS = ["zebra", "staticd", "bgpd"]
PING_PORT = 7
STEADY_SECONDS = 3.5
"""Longer than a retry to connect and the delay of a route-map together."""

Losses = dict[tuple[str, str], int]
"""The pings lost from one leaf's rack to another's. A pair that lost none is left out."""


class SetUpError(Exception):
    """Says nothing about the product."""


def shell(line: str) -> str:
    done = subprocess.run(["bash", "-ec", line], capture_output=True, text=True)
    if done.returncode:
        raise SetUpError(f"{line}: {done.stderr}")
    return done.stdout


def wait_for(what: str, test: Callable[[], object], seconds: float = 90) -> None:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            raise SetUpError(f"waited in vain for {what}")
        time.sleep(0.1)


def spawn(space: str, log: Path, *words: object) -> subprocess.Popen[bytes]:
    with log.open("a") as out:
        command = ["ip", "netns", "exec", space, *map(str, words)]
        return subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True
        )


def _socket_in(space: str, host: str) -> socket.socket:
    """A socket stays in the namespace where it was made, and the thread that went there ends."""

    def make() -> socket.socket:
        with open(f"/run/netns/{space}") as handle:
            if ctypes.CDLL(None).setns(handle.fileno(), 0):
                raise SetUpError(f"cannot enter {space}")
        made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        made.bind((host, PING_PORT))
        return made

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(make).result()


def _cable(one: str, port: str, other: str, far: str) -> None:
    shell(
        f"ip -n {one} link add name {port} up type veth peer name {far} netns {other};"
        f"ip -n {other} link set dev {far} up"
    )


class Routers:
    """Make it in a namespace of its own, which becomes the management network."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: Files = {}
        self._daemons: dict[str, list[subprocess.Popen[bytes]]] = {it: [] for it in ROUTERS}
        shell("ip netns attach ops $$; ip link set lo up")
        shell("ip link add name lan up address 02:00:00:00:01:00 type bridge")
        shell(f"ip address add {ADAPTER}/24 dev lan")
        for router in ROUTERS:
            shell(f"ip netns add {router}; ip -n {router} link set lo up")
            _cable(router, "mgmt", "ops", router)
            shell(f"ip link set dev {router} master lan")
            shell(f"ip -n {router} address add 192.0.2.{number(router)}/24 dev mgmt")
        for leaf in LEAVES:
            space = f"rack-{rack(leaf)}"
            shell(f"ip netns add {space}")
            _cable(leaf, "hosts", space, "eth0")
            shell(";".join(f"ip -n {space} address add {it}/24 dev eth0" for it in hosts(leaf)))
            shell(f"ip -n {space} route add default via 10.1.{rack(leaf)}.1")
            for spine in SPINES:
                _cable(leaf, spine, spine, leaf)
        self._hosts = {
            host: (leaf, _socket_in(f"rack-{rack(leaf)}", host))
            for leaf in LEAVES
            for host in hosts(leaf)
        }

    def load(self, files: Files, anyway: Iterable[str] = ()) -> None:
        """Restarts each router that runs something else from its file, as a boot would."""
        stale = {it for it in ROUTERS if self.running.get(it) != files[it]}.union(anyway)
        with ThreadPoolExecutor(len(ROUTERS)) as pool:
            list(pool.map(lambda router: self._boot(router, files[router]), stale))

    def type(self, router: str, commands: list[str], lines: list[str]) -> bool:
        """Whether the running router took commands that should leave it with these lines."""
        words = [word for it in ["configure", *commands] for word in ("-c", it)]
        done = self._vtysh(router, *words)
        self.running[router] = lines
        return done.returncode == 0 and "%" not in done.stdout

    def _vtysh(self, router: str, *words: str) -> subprocess.CompletedProcess[str]:
        home = str(self.folder / router)
        command = ["vtysh", "--vty_socket", home, "--config_dir", home, *words]
        return subprocess.run(command, capture_output=True, text=True)

    def _boot(self, router: str, lines: list[str]) -> None:
        for daemon in self._daemons[router]:
            daemon.kill()
            daemon.wait()
        ports = peers(router) + ["hosts"] * (router in LEAVES)
        shell(
            "".join(f"ip -n {router} -4 address flush dev {it};" for it in ports)
            + "".join(f"ip -n {router} link set dev {it} up;" for it in ports)
            + f"ip -n {router} nexthop flush;"
            + "".join(f"ip -n {router} route flush proto {it};" for it in ("bgp", 196))
            + f"ip netns exec {router} sysctl -q net.ipv4.ip_forward=1"
            + " net.ipv6.conf.all.forwarding=1"
        )
        home = self.folder / router
        shutil.rmtree(home, ignore_errors=True)
        home.mkdir()
        (home / "vtysh.conf").touch()
        (home / "frr.conf").write_text("\n".join([*lines, ""]))
        shutil.chown(home, "frr", "frr")
        self._daemons[router] = []
        for name in DAEMONS:
            options = ["-P", 0, "-f", home / "vtysh.conf", "--vty_socket", home]
            options += ["-z", home / "zserv.api", "-i", home / f"{name}.pid"]
            options += ["-M", "bmp"] * (name == "bgpd")
            log = self.folder / f"{router}.log"
            self._daemons[router].append(spawn(router, log, f"/usr/lib/frr/{name}", *options))
            wait_for(f"{router}'s {name}", (home / f"{name}.vty").exists)
        self._vtysh(router, "-f", str(home / "frr.conf"))
        self.running[router] = lines

    def settled_losses(self, steady: float = STEADY_SECONDS) -> Losses:
        """A loss counts only if it lasts, so that slow convergence is not taken for one."""
        return self._losses_once_steady(steady) and self._losses_once_steady(STEADY_SECONDS)

    def _losses_once_steady(self, steady: float) -> Losses:
        """Pings once no router's table has changed for so many seconds."""
        tables, since, end = "", time.monotonic(), time.monotonic() + 60
        while time.monotonic() < min(since + steady, end):
            now = shell(";".join(f"ip -n {it} route" for it in ROUTERS))
            if now != tables:
                tables, since = now, time.monotonic()
            time.sleep(0.4)
        # Hosts ask for their gateway again within a minute anyway.
        shell(";".join(f"ip -n rack-{rack(it)} neighbour flush all" for it in LEAVES))
        return self._losses()

    def _losses(self) -> Losses:
        """Each host pings every host of the other racks, one way. A lost ping is sent thrice."""
        awaited = {
            (source, target)
            for source, (leaf, _) in self._hosts.items()
            for target, (other, _) in self._hosts.items()
            if leaf != other
        }
        for _ in range(3):
            for source, target in awaited:
                self._hosts[source][1].sendto(b"ping", (target, PING_PORT))
            time.sleep(0.15)
            for target, (_, listening) in self._hosts.items():
                with contextlib.suppress(BlockingIOError):
                    while True:
                        awaited.discard((listening.recvfrom(16)[1][0], target))
        return Counter((self._hosts[one][0], self._hosts[other][0]) for one, other in awaited)
