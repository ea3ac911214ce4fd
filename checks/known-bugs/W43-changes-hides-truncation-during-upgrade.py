#!/usr/bin/env python3
"""This release's `changes`, answered by a node of 0.1.0, presents a list that was cut at --limit as whole.

The node says `"truncated": true` and has no `next`. `ChangeList` ignores that field and works it out from `next`.
With --control the node is of this release. Set OLD_CHECKOUT to a built checkout of 285e041, or it builds one, which needs Maven's libraries.
"""

import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.parse
from datetime import UTC, datetime

FABRICWISE = os.path.abspath("fabricwise")
STARTED = []
CONTROL = "--control" in sys.argv


class SetUpFailed(Exception):
    pass


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def free_port():
    for _ in range(1000):
        port = random.randrange(10000, 32000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass
    raise SetUpFailed("no free port")


def wait_for(what, test, limit):
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        found = test()
        if found:
            return found
        time.sleep(0.2)
    if what:
        raise SetUpFailed(f"waited {limit} s for {what}")


class Cluster:
    """Real nodes on loopback ports. Each runs from its own copy of hosts/NAME, as on a host."""

    def __init__(self, root, names, *options, admin="prod", ports=None, program=FABRICWISE):
        self.program = program
        self.root, self.admin, self.processes = root, f"{root}/{admin}", {}
        self.ports = ports or {name: free_port() for name in names}
        self.run(
            "init",
            *options,
            *[f"{name}=127.0.0.1:{self.ports[name]}" for name in names],
            check=True,
        )
        self.tls = self.tls_of(self.admin)
        for name in names:
            self.deploy(name)

    @staticmethod
    def tls_of(folder):
        tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
        tls.load_cert_chain(f"{folder}/credential.pem")
        return tls

    def home(self, name):
        return f"{self.root}/host-{name}"

    def data(self, name):
        return f"{self.home(name)}/{name}/data"

    def deploy(self, name):
        shutil.copytree(f"{self.admin}/hosts/{name}", self.home(name), dirs_exist_ok=True)

    def run(self, *arguments, check=False, limit=120, folder=None, program=None):
        done = subprocess.run(
            [program or self.program, *arguments, "--cluster", folder or self.admin],
            capture_output=True,
            text=True,
            timeout=limit,
        )
        if check and done.returncode != 0:
            raise SetUpFailed(f"{' '.join(arguments[:3])}: {done.stderr.strip()[-300:]}")
        return done

    def add(self, *names):
        for name in names:
            self.ports[name] = free_port()
            self.run("node", "add", f"{name}=127.0.0.1:{self.ports[name]}", check=True)
            self.deploy(name)

    def start(self, *names, wait=True, program=None):
        for name in names:
            with open(f"{self.root}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [program or self.program, "serve", "--cluster", self.home(name)],
                    stdout=log,
                    stderr=log,
                    env=os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"},
                )
            STARTED.append(self.processes[name])
        for name in names if wait else ():
            wait_for(f"{name} to be ready", lambda: self.is_ready(name), 90)

    def is_ready(self, name):
        return self.call(name, "/ready", limit=3)[0] == 200

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes[name].wait(60)

    def alive(self):
        return [name for name, process in self.processes.items() if process.poll() is None]

    def log(self, name):
        with open(f"{self.root}/{name}.log") as file:
            return file.read()

    def call(self, name, path, body=None, limit=20, tls=None, **parameters):
        link = http.client.HTTPSConnection(
            "127.0.0.1", self.ports[name], context=tls or self.tls, timeout=limit
        )
        try:
            query = "?" + urllib.parse.urlencode(parameters) if parameters else ""
            link.request("GET" if body is None else "POST", path + query, body)
            reply = link.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as failure:
            return 0, str(failure)
        finally:
            link.close()

    def get(self, name, path, **parameters):
        def attempt():
            status, reply = self.call(name, path, **parameters)
            return status == 200 and reply

        return wait_for(f"{name} to answer {path}", attempt, 40)

    def try_record(self, name, devices, limit=20):
        """One record and a progress line for each device. True if all are acknowledged."""
        lines = []
        for device in devices:
            head = {"device": device, "incarnation": 1, "time": iso(BEGAN)}
            lines += [
                head
                | {"seq": 1, "op": "insert", "relation": "thing", "key": {"k": 1}, "value": {}},
                head | {"op": "progress"},
            ]
        return (
            self.call(name, "/v1/records", "\n".join(map(json.dumps, lines)).encode(), limit)[0]
            == 200
        )

    def record(self, name, devices):
        wait_for("an acknowledgement", lambda: self.try_record(name, devices), 60)

    def listed(self, name):
        status = self.get(name, "/v1/status")
        return {
            device["name"] if "name" in device else device["device"] for device in status["devices"]
        }, status["complete"]

    def await_settled(self, name, also=lambda nodes: True, limit=120):
        """Until all nodes are up, the map has a leader, and no shard has moved for two seconds."""
        since = [None, 0]

        def settled():
            status, reply = self.call(name, "/v1/nodes")
            nodes = {node["name"]: node for node in reply["nodes"]} if status == 200 else {}
            running = [node for node in nodes.values() if node["name"] in self.alive()]
            if not (
                running
                and all(node["state"] == "up" and not node["moving"] for node in running)
                and any(node["keeper"] == "leader" for node in running)
                and also(nodes)
            ):
                since[0] = None
            elif since[0] != reply["map_version"]:
                since[:] = reply["map_version"], time.monotonic()
            return since[0] and time.monotonic() - since[1] > 2

        wait_for("the cluster to settle", settled, limit)


BEGAN = time.time() - 60


def conclude(scenario):
    """The scenario returns whether the result is right, and a line that says what was expected and got."""
    root = tempfile.mkdtemp()
    try:
        right, line = scenario(root)
        print(line)
        code = 0 if right else 1
    except Exception as failure:
        print(f"set-up failed: {failure!r}")
        code = 2
    finally:
        for process in STARTED:
            process.kill()
            process.wait()
        if "--keep" in sys.argv:
            print("kept", root)
        else:
            shutil.rmtree(root, ignore_errors=True)
    sys.exit(code)


def release_010():
    """A built checkout of 0.1.0: $OLD_CHECKOUT, or else one that is built here from this repository's history."""
    folder = os.environ.get("OLD_CHECKOUT") or os.path.join(
        tempfile.gettempdir(), f"fabricwise-285e041-{os.getuid()}"
    )
    if not os.path.exists(f"{folder}/fabricwise"):
        os.makedirs(folder, exist_ok=True)
        subprocess.run(
            ["tar", "-x", "-C", folder],
            input=subprocess.run(
                ["git", "archive", "285e041"], capture_output=True, check=True
            ).stdout,
            check=True,
        )
    subprocess.run([f"{folder}/fabricwise", "--version"], capture_output=True, check=True)
    return os.path.abspath(f"{folder}/fabricwise")


def scenario(root):
    cluster = Cluster(root, "a")
    cluster.start("a", program=FABRICWISE if CONTROL else release_010())
    head = {"device": "config", "incarnation": 1}
    lines = [
        head
        | {
            "seq": seq,
            "time": iso(BEGAN + seq / 100),
            "op": "insert",
            "relation": "deny",
            "key": {"name": seq},
            "value": {},
            "source": {"file": "acl.conf", "line": seq},
        }
        for seq in range(1, 151)
    ]
    lines.insert(0, head | {"time": iso(BEGAN - 100), "op": "progress"})
    lines += [
        {"device": "inventory", "incarnation": 1} | more
        for more in (
            {
                "seq": 1,
                "time": iso(BEGAN - 100),
                "op": "insert",
                "relation": "repository",
                "key": {"device": "config"},
                "value": {},
                "source": "inventory",
            },
            {"time": iso(BEGAN + 30), "op": "progress"},
        )
    ]
    lines.append(head | {"time": iso(BEGAN + 30), "op": "progress"})
    wait_for(
        "an acknowledgement",
        lambda: (
            cluster.call("a", "/v1/records", "\n".join(map(json.dumps, lines)).encode())[0] == 200
        ),
        60,
    )
    words = ["changes", "--since", iso(BEGAN - 10), "--until", iso(BEGAN + 20)]
    done = cluster.run(*words, "--json")
    listed = json.loads(done.stdout)
    if len(listed["records"]) != 100:
        raise SetUpFailed(done.stdout[:300])
    text = [line for line in cluster.run(*words).stdout.splitlines() if "acl.conf" not in line]
    return listed["truncated"] or not listed["complete"], (
        f"expected 100 of 150 changes to be called truncated; got complete={listed['complete']}, truncated={listed['truncated']}, and the text {text[:3]}"
    )


conclude(scenario)
