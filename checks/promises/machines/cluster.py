"""A deployed cluster: each node is `fabricwise serve` on a machine of its own, with a service
manager."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from ..clients.client import Client
from ..record import Json, Record, background, now, wait_for
from .network import Loopback, Network

COMMAND = os.path.abspath("fabricwise")
NODE_JVM = "-Xmx{heap}m -XX:ActiveProcessorCount=2"
# Such a node would spend most of its CPU on optimizing code that it hardly runs.
SHORT_LIVED = "-XX:TieredStopAtLevel=1"
SHARD_COPIES = 3 * 256


def fabricwise(
    *arguments: Any, text: str | None = None, timeout: float = 120, inside: Sequence[str] = ()
) -> tuple[int | None, str, str]:
    """Runs a command, and returns its exit code (None if it hung), its output and its errors."""
    environment = os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx512m"}
    command = [*inside, COMMAND, *map(str, arguments)]
    try:
        done = subprocess.run(
            command,
            input=text or "",
            capture_output=True,
            text=True,
            timeout=timeout,
            env=environment,
        )
    except subprocess.TimeoutExpired:
        return None, "", f"no end after {timeout} s"
    return done.returncode, done.stdout, done.stderr


def must(*arguments: Any) -> str:
    code, out, errors = fabricwise(*arguments)
    if code != 0:
        raise RuntimeError(f"fabricwise {arguments[0]} gave {code}: {errors[-300:]}")
    return out


def is_settled(members: list[Json], names: list[str]) -> bool:
    """These are the members, and each shard has three copies on nodes that are in service."""
    return (
        sorted(member["name"] for member in members) == sorted(names)
        and sum(member["shards"] for member in members) == SHARD_COPIES
        and all(m["state"] == "up" and not m["moving"] for m in members)
        and all(bool(member["shards"]) != member["draining"] for member in members)
    )


def is_even(members: list[Json]) -> bool:
    """Between two waves of moves nothing is moving, but the new node does not have its share."""
    shards = [member["shards"] for member in members if not member["draining"]]
    return is_settled(members, [m["name"] for m in members]) and max(shards) - min(shards) <= 1


class Nodes:
    """A cluster as its admin's folder reaches it, wherever it runs."""

    def __init__(
        self, folder: Path, admin: Path, addresses: dict[str, str], record: Record
    ) -> None:
        self.folder, self.admin, self.addresses, self.record = folder, admin, addresses, record
        self.client = Client(admin, addresses, list(addresses), record)
        self.map_version = 0

    def running(self) -> list[str]:
        return list(self.client.members)

    def says_ok(self, name: str, probe: str) -> bool:
        return self.client.send(name, probe)[0] == 200

    def members(self) -> list[Json]:
        """As some node sees them, unless its map is older than one seen before."""
        call = self.client.any_node("nodes")
        if call["status"] != 200:
            return []
        reply = json.loads(call["text"])
        self.map_version = max(self.map_version, reply["map_version"])
        return list(reply["nodes"]) if reply["map_version"] == self.map_version else []


class Cluster(Nodes):
    def __init__(
        self,
        folder: Path,
        network: Network | Loopback,
        record: Record,
        names: Sequence[str],
        settings: Json | None = None,
        heap: int = 1024,
        replace_after: int = 120,
        zones: dict[str, str] | None = None,
        managed: bool = True,
    ) -> None:
        self.network, self.jvm, admin = network, NODE_JVM.format(heap=heap), folder / "admin"
        addresses = {name: network.add(name) for name in names}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # of those that should run
        self.environments: dict[str, dict[str, str]] = {}
        self.commands: dict[str, str] = {}  # of the nodes that run another release
        self.lock = threading.RLock()
        members = [
            f"{name}={addresses[name]}" + (f"@{zones[name]}" if zones else "") for name in names
        ]
        must("init", "--cluster", admin, "--replace-after", replace_after, *members)
        super().__init__(folder, admin, addresses, record)
        self.settings = settings or {}
        for name in names:
            self.deploy(name)
        if managed:
            background(self.restart_the_ended)

    def deploy(self, name: str) -> None:
        shutil.copytree(self.admin / "hosts" / name, self.host(name), dirs_exist_ok=True)
        conf = self.host(name) / "fabricwise.conf"
        for setting, value in self.settings.items():
            conf.write_text(re.sub(f"(?m)^{setting} =.*", f"{setting} = {value}", conf.read_text()))

    def running(self) -> list[str]:
        return list(self.processes)

    def host(self, name: str) -> Path:
        return self.folder / f"host-{name}"

    def data(self, name: str) -> Path:
        return self.host(name) / name / "data"

    def run(self, *arguments: Any, **options: Any) -> tuple[int | None, str, str]:
        return fabricwise(*arguments, "--cluster", self.admin, **options)

    def start(self, *names: str) -> None:
        for name in names:
            jvm = {"FABRICWISE_JAVA_OPTS": self.jvm}
            program = self.commands.get(name, COMMAND)
            command = [
                *self.network.inside(name),
                program,
                "serve",
                "--cluster",
                str(self.host(name)),
            ]
            with self.lock, (self.folder / f"{name}.log").open("a") as log:
                environment = os.environ | jvm | self.environments.get(name, {})
                self.processes[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=environment
                )

    def stop(self, *names: str, how: signal.Signals = signal.SIGKILL) -> list[int]:
        """Returns the exit codes."""
        with self.lock:
            ending = [self.processes.pop(name) for name in names]
        for process in ending:
            process.send_signal(how)
        if not wait_for(lambda: all(process.poll() is not None for process in ending), 60):
            self.record.fact("P32", f"{names} end within 60 s of the signal", True, False)
            for process in ending:
                process.kill()
        return [process.wait() for process in ending]

    def signal(self, name: str, which: signal.Signals) -> None:
        self.processes[name].send_signal(which)

    def ended(self) -> list[str]:
        """Without a service manager: the nodes that were started, and have ended by themselves."""
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def restart_the_ended(self) -> None:
        while True:
            time.sleep(0.5)
            with self.lock:
                for name, process in list(self.processes.items()):
                    if process.poll() is not None:
                        self.record.add("exit", node=name, code=process.returncode, at=now())
                        self.start(name)

    def ready(self, name: str) -> bool:
        return self.client.send(name, "/ready", timeout=1)[0] == 200

    def view(self, name: str) -> dict[str, Json]:
        """The members as this node sees them, by name."""
        status, text, _ = self.client.send(name, "/v1/nodes", timeout=1)
        return {node["name"]: node for node in json.loads(text)["nodes"]} if status == 200 else {}

    def well(self) -> bool:
        """Whether each running node is ready, and sees all of them up."""
        running = list(self.processes)
        views = (self.view(name) for name in running)
        all_up = all(view.get(n, {}).get("state") == "up" for view in views for n in running)
        return all_up and all(map(self.ready, running))

    def up(self, *names: str) -> Self:
        self.start(*(names or self.addresses))
        if not wait_for(self.well, 90):
            raise RuntimeError("the cluster did not start")
        return self
