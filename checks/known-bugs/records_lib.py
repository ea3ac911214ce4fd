"""A local cluster of real nodes for the scripts beside this file. Run them from a checkout's root."""

import atexit
import http.client
import json
import os
import re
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
from datetime import UTC, datetime, timezone

FW, TMP, STARTED = os.path.abspath("fabricwise"), tempfile.mkdtemp(prefix="fw-"), []
CONTROL = "--control" in sys.argv


@atexit.register
def clean_up():
    for process in STARTED:
        if process.poll() is None:
            process.kill()
            process.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(TMP, ignore_errors=True)


def broken_setup(*error):  # status 2 says nothing about the bug
    traceback.print_exception(*error)
    finish(2, "set-up failed")


def finish(status, words):
    print(words, flush=True)
    clean_up()
    os._exit(status)


sys.excepthook = broken_setup
signal.signal(signal.SIGTERM, lambda *_: finish(2, "interrupted"))


def fw(*args, program=FW, **options):
    env = os.environ | {"FABRICWISE_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}
    return subprocess.run(
        [program, *map(str, args)], capture_output=True, text=True, env=env, **options
    )


def now():
    return int(time.time() * 1e6)


def iso(micros):
    return datetime.fromtimestamp(micros // 10**6, UTC).strftime("%Y-%m-%dT%H:%M:%S") + ".%06dZ" % (
        micros % 10**6
    )


def micros(text):
    head, _, rest = text.rstrip("Z").partition(".")
    return int(datetime.fromisoformat(head).replace(tzinfo=UTC).timestamp()) * 10**6 + int(
        (rest + "000000")[:6]
    )


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_for(test, seconds, what=None):
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.2)
    if what:
        raise RuntimeError("timed out waiting for " + what)


class Cluster:
    def __init__(
        self,
        names="abc",
        label="cluster",
        settings=None,
        age=None,
        init=(),
        heap="768m",
        start=True,
        program=FW,
    ):
        self.folder, self.heap, self.program = f"{TMP}/{label}", heap, program
        self.ports, self.process, self.local = (
            {name: free_port() for name in names},
            {},
            threading.local(),
        )
        fw(
            "init",
            "--cluster",
            self.folder,
            *init,
            *(f"{n}=127.0.0.1:{p}" for n, p in self.ports.items()),
            program=program,
            check=True,
        )
        self.settings = dict(settings or {}) | (
            {f"{tier}.age": age for tier in ("changes", "counts", "packets")} if age else {}
        )
        for name in names:
            self.configure(name, self.settings)
        self.tls = ssl.create_default_context(cafile=self.folder + "/ca.pem")
        self.tls.load_cert_chain(self.folder + "/credential.pem")
        if start:
            self.start(*names)
            self.ready(*names)

    def host(self, name):
        return f"{self.folder}/hosts/{name}"

    def data(self, name):
        return f"{self.host(name)}/{name}/data"

    def log(self, name):
        return open(f"{self.folder}/{name}.log", errors="replace").read()

    def configure(self, name, settings):
        path = self.host(name) + "/fabricwise.conf"
        kept = [line for line in open(path) if line.split("=")[0].strip() not in settings]
        open(path, "w").write(
            "".join(kept) + "".join(f"\n{key} = {value}\n" for key, value in settings.items())
        )

    def start(self, *names, program=None, prefix=()):
        for name in names:
            env = os.environ | {"FABRICWISE_JAVA_OPTS": f"-Xmx{self.heap} -XX:TieredStopAtLevel=1"}
            log = open(f"{self.folder}/{name}.log", "a")
            self.process[name] = subprocess.Popen(
                [*prefix, program or self.program, "serve", "--cluster", self.host(name)],
                env=env,
                stdout=log,
                stderr=log,
            )
            STARTED.append(self.process[name])

    def kill(self, *names, how=signal.SIGKILL):
        for name in names:
            self.process[name].send_signal(how)
        for name in names:
            self.process[name].wait()

    def stop(self, *names):
        self.kill(*names, how=signal.SIGTERM)

    def wipe(self, name):
        shutil.rmtree(self.data(name))

    def ready(self, *names, seconds=120, path="/ready"):
        for name in names:
            wait_for(
                lambda: self.call(name, path, timeout=3)[0] == 200, seconds, f"{path} of {name}"
            )

    def call(self, name, path, body=None, timeout=70):
        """The status (0 if there is no reply) and the reply."""
        links = self.local.__dict__
        for fresh in (name not in links, True):
            try:
                if name not in links:
                    links[name] = http.client.HTTPSConnection(
                        "127.0.0.1", self.ports[name], context=self.tls, timeout=timeout
                    )
                    links[name].connect()
                if links[name].sock:
                    links[name].sock.settimeout(timeout)
                links[name].request("GET" if body is None else "POST", path, body)
                reply = links[name].getresponse()
                text = reply.read()
                try:
                    return reply.status, json.loads(text)
                except ValueError:
                    return reply.status, text.decode(errors="replace")
            except (OSError, http.client.HTTPException) as error:
                links.pop(name).close()
                if fresh or isinstance(error, TimeoutError):
                    return 0, repr(error)

    def get(self, name, route, timeout=70, **query):
        return self.call(name, f"/v1/{route}?" + urllib.parse.urlencode(query), timeout=timeout)

    def ask(self, name, route, **query):
        for _ in range(100):
            status, reply = self.get(name, route, **query)
            if status not in (0, 503):
                break
            time.sleep(0.3)
        assert status == 200, (status, reply)
        return reply

    def post(self, name, lines, timeout=70):
        return self.call(name, "/v1/records", "\n".join(map(json.dumps, lines)).encode(), timeout)

    def record(self, name, lines):
        for _ in range(100):
            status, reply = self.post(name, lines)
            if status == 200:
                return
            assert status in (0, 503) or (status == 422 and not reply["refusal"]["bad"]), (
                status,
                reply,
            )
            time.sleep(0.3)
        raise RuntimeError((status, reply))

    def export(self, name, device, **query):
        """The lines, and why they are incomplete or None."""
        lines, incomplete = [], None
        while True:
            page = self.ask(name, "export", device=device, **query)
            lines += [json.loads(line) if isinstance(line, str) else line for line in page["lines"]]
            incomplete = incomplete or page["incomplete"]
            if not page["next"]:
                return lines, incomplete
            query["from"] = page["next"]


class Feed:
    """Numbers the lines of some devices."""

    def __init__(self):
        self.lines, self.runs = [], {}

    def line(self, at, device, op, **fields):
        run = self.runs.setdefault(device, [1, 0])
        if op != "progress":
            run[1] += 1
            fields["seq"] = run[1]
        self.lines.append(dict(device=device, incarnation=run[0], time=iso(at), op=op, **fields))
        return "%s/%d/%d" % (device, *run)

    def put(self, at, device, relation, key, value, op="insert", **fields):
        return self.line(
            at,
            device,
            op,
            relation=relation,
            key=key,
            value=value,
            **(fields or {"source": "clock"}),
        )

    def restart(self, device, step=1):
        self.runs[device] = [self.runs[device][0] + step, 0]

    def progress(self, at, *devices):
        for device in devices or list(self.runs):
            self.line(at, device, "progress")

    def take(self):
        lines, self.lines = self.lines, []
        return lines
