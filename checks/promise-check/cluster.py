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

from client import Client
from record import background, now, wait_for

COMMAND = os.path.abspath("fabricwise")
NODE_JVM = "-Xmx{heap}m -XX:ActiveProcessorCount=2"


def fabricwise(*arguments, text=None, timeout=120, inside=()):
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


def must(*arguments):
    code, out, errors = fabricwise(*arguments)
    if code != 0:
        raise RuntimeError(f"fabricwise {arguments[0]} gave {code}: {errors[-300:]}")
    return out


class Cluster:
    def __init__(
        self,
        folder,
        network,
        record,
        names,
        settings=None,
        heap=1024,
        replace_after=120,
        zones=None,
        managed=True,
    ):
        self.folder, self.network, self.record, self.heap = folder, network, record, heap
        self.admin = folder / "admin"
        self.addresses = {name: network.add(name) for name in names}
        self.processes = {}  # the nodes that should be running
        self.environments = {}
        self.lock = threading.RLock()
        members = [
            f"{name}={self.addresses[name]}" + (f"@{zones[name]}" if zones else "")
            for name in names
        ]
        must("init", "--cluster", self.admin, "--replace-after", replace_after, *members)
        self.settings = settings or {}
        for name in names:
            self.deploy(name)
        self.client = Client(self.admin, self.addresses, list(names), record)
        if managed:
            background(self.restart_the_ended)

    def deploy(self, name):
        shutil.copytree(self.admin / "hosts" / name, self.host(name), dirs_exist_ok=True)
        conf = self.host(name) / "fabricwise.conf"
        for setting, value in self.settings.items():
            conf.write_text(re.sub(f"(?m)^{setting} =.*", f"{setting} = {value}", conf.read_text()))

    def host(self, name):
        return self.folder / f"host-{name}"

    def data(self, name):
        return self.host(name) / name / "data"

    def run(self, *arguments, **options):
        return fabricwise(*arguments, "--cluster", self.admin, **options)

    def start(self, *names):
        for name in names:
            jvm = {"FABRICWISE_JAVA_OPTS": NODE_JVM.format(heap=self.heap)}
            command = [*self.network.inside(name), COMMAND, "serve", "--cluster", self.host(name)]
            with self.lock, (self.folder / f"{name}.log").open("a") as log:
                environment = os.environ | jvm | self.environments.get(name, {})
                self.processes[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=environment
                )

    def stop(self, *names, how=signal.SIGKILL):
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

    def signal(self, name, which):
        self.processes[name].send_signal(which)

    def ended(self):
        """Without a service manager: the nodes that were started, and have ended by themselves."""
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def restart_the_ended(self):
        while True:
            time.sleep(0.5)
            with self.lock:
                for name, process in list(self.processes.items()):
                    if process.poll() is not None:
                        self.record.add("exit", node=name, code=process.returncode, at=now())
                        self.start(name)

    def ready(self, name):
        return self.client.send(name, "/ready", timeout=1)[0] == 200

    def view(self, name):
        """The members as this node sees them, by name."""
        status, text, _ = self.client.send(name, "/v1/nodes", timeout=1)
        return {node["name"]: node for node in json.loads(text)["nodes"]} if status == 200 else {}

    def well(self):
        """Whether each running node is ready, and sees all of them up."""
        running = list(self.processes)
        views = (self.view(name) for name in running)
        all_up = all(view.get(n, {}).get("state") == "up" for view in views for n in running)
        return all_up and all(map(self.ready, running))

    def up(self, *names):
        self.start(*(names or self.addresses))
        if not wait_for(self.well, 90):
            raise RuntimeError("the cluster did not start")
        return self
