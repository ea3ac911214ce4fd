"""Recorders as separate processes, for the scripts about lists."""

import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

FW = os.path.abspath("fabricwise")
TMP = tempfile.mkdtemp(prefix="fw-lists-")
CONTROL = "--control" in sys.argv
CHILDREN = []
SMALL = "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"


def leave(status, line):
    for child in CHILDREN:
        if child.poll() is None:
            child.kill()
            child.wait()
    shutil.rmtree(TMP, ignore_errors=True)
    print(line, flush=True)
    os._exit(status)


def finish(right, text):
    leave(0 if right else 1, ("right: " if right else "WRONG: ") + text)


def need(condition, text):
    """Ends with status 2, which says nothing about the bug."""
    if not condition:
        leave(2, "set-up failed: " + " ".join(str(text).split())[:600])


def crashed(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    need(False, repr(error))


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: need(False, "interrupted"))


def spawn(command, jvm=SMALL, **options):
    env = os.environ | {"FABRICWISE_JAVA_OPTS": f"{jvm} -Djava.io.tmpdir={TMP}"}
    child = subprocess.Popen(
        [str(word) for word in command], env=env, text=True, **{"stdin": subprocess.PIPE} | options
    )
    CHILDREN.append(child)
    return child


def fw(*words):
    """A command's status, and all that it printed."""
    child = spawn([FW, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    out = child.communicate(timeout=200)[0]
    return child.returncode, out


def wait_for(test, limit, pause=0.3):
    end = time.time() + limit
    while not (value := test()) and time.time() < end:
        time.sleep(pause)
    return value


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def named(cause):
    if "file" in cause:
        return f"{cause['file']}:{cause['line']}"
    return " ".join([cause.get("event", cause["kind"]), *cause.get("devices", [])])


def causes(answer_or_row):
    return sorted(map(named, answer_or_row["causes"]))


def goes_on(answer):
    return bool(answer.get("loss")) and answer["loss"]["ended"] is None


def open_rows(listed):
    return [row for row in listed["incidents"] if row["ended"] is None]


def wholeness(reply):
    lacks = [f"{each['device']} {each['reason']}" for each in reply["missing"]]
    return "complete" if reply["complete"] else f"incomplete ({', '.join(lacks[:3])})"


def brief(reply):
    """An answer of `why`, or a list, in a few words."""
    if "incidents" in reply:
        rows = [
            f"{'over' if row['ended'] else 'OPEN'} {'+'.join(causes(row)) or row['symptom'] + ' at ' + ','.join(row['at'])} ({row['pairs']} pairs)"
            for row in reply["incidents"]
        ]
        return f"{wholeness(reply)}, " + ("; ".join(rows) or "no incidents")
    if "pairs" in reply:
        return f"{wholeness(reply)}, {len(reply['pairs'])} pairs"
    loss = reply.get("loss")
    state = (
        f", {loss['symptom']}, {loss['evidence']}, {'over' if loss['ended'] else 'still going on'}"
        if loss
        else ""
    )
    return f"{wholeness(reply)}, {reply['verdict']} {'+'.join(causes(reply))}".strip() + state


class Cluster:
    """Recorders as separate processes on free loopback ports."""

    def __init__(self, names="a", jvm=SMALL):
        self.ports, self.nodes, self.jvm = {name: free_port() for name in names}, {}, jvm
        self.folder = tempfile.mkdtemp(dir=TMP) + "/cluster"
        status, out = fw(
            "init",
            "--cluster",
            self.folder,
            *[f"{name}=127.0.0.1:{port}" for name, port in self.ports.items()],
        )
        need(status == 0, out)
        self.tls = ssl.create_default_context(cafile=self.folder + "/ca.pem")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.load_cert_chain(self.folder + "/credential.pem")
        self.links = threading.local()
        self.start(*names)

    def start(self, *names):
        for name in names:
            log = open(f"{self.folder}/{name}.log", "a")
            self.nodes[name] = spawn(
                [FW, "serve", "--cluster", f"{self.folder}/hosts/{name}"],
                self.jvm,
                stdout=log,
                stderr=log,
            )
        for name in names:
            need(
                wait_for(lambda: self.call("/ready", name)[0] == 200, 120),
                f"node {name} did not start",
            )

    def kill(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()

    def cpu(self, name="a"):
        """The seconds of CPU that a node has used."""
        with open(f"/proc/{self.nodes[name].pid}/stat") as stat:
            return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def call(self, path, node="a", **query):
        """The status and the reply. Status 0 if there was none."""
        links = self.links.__dict__
        for fresh in (node not in links, True):
            if fresh:
                links[node] = http.client.HTTPSConnection(
                    "127.0.0.1", self.ports[node], context=self.tls, timeout=70
                )
            try:
                links[node].request("GET", path + "?" + urllib.parse.urlencode(query))
                reply = links[node].getresponse()
                data = reply.read()
                return reply.status, json.loads(data) if "json" in reply.getheader(
                    "content-type", ""
                ) else data.decode()
            except (OSError, http.client.HTTPException) as failure:
                error = repr(failure)
                links.pop(node).close()
        return 0, error

    def get(self, route, node="a", **query):
        for _ in range(5):
            status, reply = self.call("/v1/" + route, node, **query)
            if status != 503:
                break
            time.sleep(1)
        need(status == 200, f"{route} {query}: status {status}: {reply}")
        return reply

    def why(self, src, dst, **query):
        return self.get("why", src=src, dst=dst, **query)

    def command(self, *words):
        return fw(*words, "--cluster", self.folder)
