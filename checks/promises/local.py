"""A cluster on this machine, deployed as the operations guide says. This is its service manager."""

import contextlib
import functools
import os
import random
import shutil
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

from .api import SERVING, Api, is_ok
from .load import FABRICWISE
from .machine import Machine
from .record import COMMAND_S, RECOVERY_S, Json, eventually


class Failure(Exception):
    """The cluster did not do what the operations guide says."""


class Node:
    def __init__(self, folder: Path, name: str, port: int) -> None:
        self.name = name
        self.folder = folder
        self.data = folder / name / "data"
        self.machine = Machine(folder)
        self._port = port
        self.process: subprocess.Popen[bytes] | None = None  # None while it is meant to be off

    @property
    def pid(self) -> int:
        assert self.process
        return self.process.pid

    def start(self) -> None:
        with (self.folder / "node.log").open("ab") as log:
            self.process = subprocess.Popen(
                [FABRICWISE, "serve", "--cluster", self.folder],
                env=os.environ | self.machine.environment(),
                stdout=log,
                stderr=log,
            )

    def has_exited(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def is_ok(self, probe: str) -> bool:
        if self.has_exited():
            raise Failure(f"{self.name} stopped by itself: see {self.folder / 'node.log'}")
        return is_ok(self.folder, "127.0.0.1", self._port, probe)


class LocalCluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes: dict[str, Node] = {}
        self._ports: dict[str, int] = {}

    def create(self, names: str, replace_after_s: int, retention_s: int | None) -> None:
        self.run("init", *map(self._new_address, names), "--replace-after", str(replace_after_s))
        for name in names:
            settings = self._deploy(name).folder / "fabricwise.conf"
            if retention_s:
                lines = [line for line in settings.read_text().splitlines() if ".age" not in line]
                lines += [
                    f"{tier}.age = {retention_s}s" for tier in ("packets", "counts", "changes")
                ]
                settings.write_text("\n".join(lines) + "\n")
        self.up()

    def add(self, name: str) -> None:
        self.run("node", "add", self._new_address(name))
        self._deploy(name).start()

    def up(self) -> None:
        """Starts the nodes that are off, and returns when those serve and no other has stopped."""
        off = [node for node in self.nodes.values() if not node.process]
        for node in off:
            node.start()
        self.await_probe([node.name for node in off], SERVING)

    def await_probe(self, names: list[str], probe: str) -> None:
        for node in self.nodes.values():
            is_awaited = node.name in names or node.has_exited()
            if is_awaited and not eventually(functools.partial(node.is_ok, probe)):
                raise Failure(f"{node.name} did not say 200 to {probe} within {RECOVERY_S} s")

    def end(self, names: list[str], signal_number: int) -> None:
        processes = {name: self.nodes[name].process for name in names}
        for running in filter(None, processes.values()):
            running.send_signal(signal_number)
        for name, process in processes.items():
            if process and not eventually(self.nodes[name].has_exited):
                raise Failure(f"{name} still ran {RECOVERY_S} s after signal {signal_number}")
            self.nodes[name].process = None

    def down(self) -> None:
        for node in self.nodes.values():
            if node.process:
                node.process.kill()
                node.process.wait()

    @functools.cached_property
    def _api(self) -> Api:
        return Api(self.folder, on_reply=lambda _: None)

    def members(self) -> dict[str, Json]:
        return {member["name"]: member for member in self._api.learn_members()}

    def await_members(self, what: str, condition: Callable[[dict[str, Json]], bool]) -> None:
        if not eventually(lambda: condition(self.members()), COMMAND_S):
            raise Failure(f"after {COMMAND_S} s, it was not yet so that {what}")

    def run(self, *arguments: str) -> str:
        try:
            done = subprocess.run(
                [str(FABRICWISE), *arguments, "--cluster", str(self.folder)],
                capture_output=True,
                text=True,
                timeout=COMMAND_S,
            )
        except subprocess.TimeoutExpired:
            raise Failure(f"`{' '.join(arguments)}` took over {COMMAND_S} s") from None
        if done.returncode:
            raise Failure(f"`{' '.join(arguments)}` exited {done.returncode}: {done.stderr[-300:]}")
        return done.stdout

    def _deploy(self, name: str) -> Node:
        """Its host gets a copy, so that no command can reach into a node's folder."""
        host = self.folder.with_name("hosts") / name
        shutil.copytree(self.folder / "hosts" / name, host)
        self.nodes[name] = Node(host, name, self._ports[name])
        return self.nodes[name]

    def _new_address(self, name: str) -> str:
        """Below the ports that a connection or `cluster up` could take while the node is off."""
        while name not in self._ports:
            port = random.randrange(10_000, 12_000)
            with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
                if port not in self._ports.values():
                    self._ports[name] = port
        return f"{name}=127.0.0.1:{self._ports[name]}"
