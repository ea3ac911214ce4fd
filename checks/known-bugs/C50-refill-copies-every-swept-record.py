#!/usr/bin/env python3
"""An emptied node must copy a stub for each record that was ever swept, and a stub is many times the size of a small record.

One key is rewritten 200,000 times, and twenty sweeps leave three versions. With --control the ages are the default, and all versions stay.
It counts the bytes on the loopback of a network namespace of its own, which needs root.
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
CONTROL = "--control" in sys.argv
JAVA = os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}
STARTED, UNDO = [], []


class SetUpFailed(Exception):
    pass


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def free_port():
    while True:
        port = random.randrange(10000, 32000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


def wait_for(what, test, limit, step=0.25):
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        if found := test():
            return found
        time.sleep(step)
    if what:
        raise SetUpFailed(f"waited {limit} s for {what}")


def need(holds, what):
    if not holds:
        raise SetUpFailed(what)


class Cluster:
    """Real nodes on loopback ports, in a folder of their own."""

    def __init__(self, folder, names, settings=None, options=()):
        self.dir, self.processes = folder, {}
        self.ports = {name: free_port() for name in names}
        self.run(
            "init",
            *options,
            *[f"{name}=127.0.0.1:{port}" for name, port in self.ports.items()],
            check=True,
        )
        with open(f"{folder}/fabricwise.conf", "w") as file:
            file.writelines(f"{name} = {value}\n" for name, value in (settings or {}).items())
        self.tls = self.credential(folder)

    @staticmethod
    def credential(folder):
        tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
        tls.load_cert_chain(f"{folder}/credential.pem")
        return tls

    def run(self, *arguments, check=False, limit=200):
        done = subprocess.run(
            [FABRICWISE, *arguments, "--cluster", self.dir],
            capture_output=True,
            text=True,
            timeout=limit,
            env=JAVA,
        )
        need(not check or done.returncode == 0, f"{arguments[0]}: {done.stderr.strip()[-300:]}")
        return done

    def spawn(self, name, *arguments, **how):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [FABRICWISE, *arguments, "--cluster", self.dir],
                stdout=log,
                stderr=log,
                **{"env": JAVA} | how,
            )
        STARTED.append(self.processes[name])
        return self.processes[name]

    def start(self, *names, wait=True, **how):
        for name in names:
            self.spawn(name, "serve", "--node", name, **how)
        for name in names if wait else ():
            wait_for(f"{name} to be ready", lambda: self.call(name, "/ready")[0] == 200, 90)

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes[name].wait(60)

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as file:
            return file.read()

    def call(self, name, path, body=None, tls=None, **parameters):
        link = http.client.HTTPSConnection(
            "127.0.0.1", self.ports[name], context=tls or self.tls, timeout=60
        )
        try:
            link.request(
                "GET" if body is None else "POST",
                path + ("?" + urllib.parse.urlencode(parameters) if parameters else ""),
                body,
            )
            reply = link.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as failure:
            return 0, str(failure)
        finally:
            link.close()

    def get(self, name, what, **parameters):
        status, reply = self.call(name, f"/v1/{what}", **parameters)
        need(status == 200, f"{what}: {status} {reply}")
        return reply

    def try_record(self, name, lines, **more):
        return self.call(name, "/v1/records", "\n".join(map(json.dumps, lines)).encode(), **more)

    def record(self, name, lines):
        for _ in range(20):
            status, reply = self.try_record(name, lines)
            if status == 200:
                return
            time.sleep(0.5)
        raise SetUpFailed(f"record: {status} {reply}")

    def states(self, name):
        status, reply = self.call(name, "/v1/nodes")
        return {node["name"]: node["state"] for node in reply["nodes"]} if status == 200 else {}

    def await_all_up(self):
        for name in self.ports:
            wait_for("all nodes to be up", lambda: set(self.states(name).values()) == {"up"}, 60)


class Device:
    """Numbers one incarnation's lines."""

    def __init__(self, name, incarnation=1):
        self.head, self.seq = {"device": name, "incarnation": incarnation}, 0

    def line(self, at, op, relation, key, value=None, **more):
        self.seq += 1
        return (
            self.head
            | {
                "seq": self.seq,
                "time": iso(at),
                "op": op,
                "relation": relation,
                "key": key,
                "value": value or {},
            }
            | more
        )

    def progress(self, at):
        return self.head | {"time": iso(at), "op": "progress"}


def conclude(scenario):
    """The scenario returns whether the result is right, and a line that says what was expected and got."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = tempfile.mkdtemp()
    try:
        right, line = scenario(folder)
        code = 0 if right else 1
    except Exception as failure:
        code, line = 2, f"set-up failed: {failure!r}"
    finally:
        for process in STARTED:
            process.kill()
            process.wait()
        for undo in UNDO:
            undo()
        shutil.rmtree(folder, ignore_errors=True)
    print(line)
    sys.exit(code)


def scenario(folder):
    cluster = Cluster(
        f"{folder}/c",
        "abc",
        {}
        if CONTROL
        else {f"{tier}.age": "1h" for tier in ("changes", "counts", "packets")}
        | {"min_stay": "0s"},
    )
    cluster.start(*"abc")
    app, start, records = Device("app"), time.time() - 7200, 200_000
    for part in range(20):
        sweeps = cluster.log("a").count("Swept")
        at = start + 10 * part
        cluster.record(
            "a",
            [app.line(at, "insert", "thing", {}, {"n": app.seq}) for _ in range(records // 20)]
            + [app.progress(at + 5)],
        )
        need(
            CONTROL or wait_for(None, lambda: cluster.log("a").count("Swept") > sweeps, 60),
            "no sweep",
        )
    cluster.await_all_up()
    cluster.stop("c")
    shutil.rmtree(f"{cluster.dir}/c/data")

    def sent():
        with open("/proc/net/dev") as file:
            return next(int(line.split(":")[1].split()[0]) for line in file if "lo:" in line)

    before, began = sent(), time.monotonic()
    cluster.start("c", wait=False)
    wait_for("c to catch up", lambda: cluster.call("c", "/ready")[0] == 200, 300, step=1)
    copied = sent() - before
    return (
        copied < 100 * records,
        f"expected: under 100 bytes for each record ever written; got: {copied // records}, {copied / 1e6:.0f} MB in {time.monotonic() - began:.0f} s",
    )


if "REPRO_INSIDE" not in os.environ:
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        print("set-up failed: no namespaces")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"REPRO_INSIDE": "1"}
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


conclude(scenario)
