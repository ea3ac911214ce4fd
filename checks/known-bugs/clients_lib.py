"""Set-up that several scripts share: recorders, Java programs and proxies, all in a temporary folder."""

import contextlib
import glob
import http.client
import json
import os
import queue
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

ROOT = os.getcwd()
CONTROL = "--control" in sys.argv
WORK = tempfile.mkdtemp(prefix="fw-")
ENV = dict(os.environ, XDG_STATE_HOME=WORK)
ENV.setdefault("FABRICWISE_JAVA_OPTS", "-Xmx700m -XX:TieredStopAtLevel=1")
ENV.pop("FABRICWISE_CLUSTER", None)
_started = []


class SetUp(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUp(what)


def start(command, **options):
    process = subprocess.Popen(command, env=ENV, **options)
    _started.append(process)
    return process


def main(check):
    """`check` returns whether the bug is there, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken, sentence = check()
        code, last = int(broken), ("BUG: " if broken else "ok: ") + sentence
    except Exception as failure:
        traceback.print_exc()
        code, last = 2, f"set-up failed: {failure!r}"
    finally:
        for process in _started:
            process.kill()
        for process in _started:
            process.wait()
        shutil.rmtree(WORK, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def until(condition, seconds, what):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if condition():
                return
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)
    raise SetUp("timed out: " + what)


def stamp(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def request(folder, port, path, body=None, **parameters):
    tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
    tls.load_cert_chain(f"{folder}/credential.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=70)
    query = "?" + urllib.parse.urlencode(parameters) if parameters else ""
    connection.request("GET" if body is None else "POST", path + query, body)
    reply = connection.getresponse()
    content = reply.read()
    connection.close()
    try:
        return reply.status, json.loads(content)
    except ValueError:
        return reply.status, content.decode(errors="replace")


class Cluster:
    def __init__(self, nodes=1, name="cluster", root=ROOT, settings=""):
        self.root, self.folder = root, f"{WORK}/{name}"
        self.ports = {node: free_port() for node in "abcde"[:nodes]}
        made = self.run("init", *[f"{node}=127.0.0.1:{port}" for node, port in self.ports.items()])
        need(made.returncode == 0, made.stderr)
        self.nodes = {}
        for node in self.ports:
            with open(f"{self.folder}/hosts/{node}/fabricwise.conf", "a") as conf:
                conf.write(settings)
            self.serve(node)
        self.await_serving()

    def serve(self, node, root=None):
        log = open(f"{self.folder}/{node}.log", "a")
        self.nodes[node] = start(
            [
                f"{root or self.root}/fabricwise",
                "serve",
                "--cluster",
                f"{self.folder}/hosts/{node}",
            ],
            stdout=log,
            stderr=log,
        )

    def await_serving(self):
        for node in self.ports:
            until(
                lambda: (
                    self.get("/serving", node)[0] == 200
                    and self.get("/v1/status", node)[0] == 200
                    and self.post("/v1/records", b"\n", node)[0] == 200
                ),
                120,
                f"node {node} to serve",
            )

    def run(self, *words, folder=None, root=None, input=None):
        return subprocess.run(
            [f"{root or self.root}/fabricwise", *words, "--cluster", folder or self.folder],
            env=ENV,
            input=input,
            capture_output=True,
            encoding="utf-8",
            timeout=200,
        )

    def get(self, path, node="a", **parameters):
        return request(self.folder, self.ports[node], path, **parameters)

    def post(self, path, body, node="a"):
        return request(self.folder, self.ports[node], path, body)

    def record(self, lines):
        status, reply = self.post("/v1/records", "\n".join(map(json.dumps, lines)).encode())
        need(status == 200, f"recording gave {status} {reply}")

    def export(self, device):
        done = self.run("export", "--device", device)
        need(done.returncode in (0, 3), done.stderr)
        return [json.loads(line) for line in done.stdout.split("\n") if line]

    def behind(self, cable, name="far"):
        """A client's folder whose addresses lead through the cable."""
        folder = f"{WORK}/{name}"
        os.mkdir(folder, 0o700)
        for file in ("ca.pem", "credential.pem"):
            shutil.copy(f"{self.folder}/{file}", folder)
        description = json.load(open(f"{self.folder}/cluster.json"))
        for node in description["nodes"]:
            node["port"] = cable.to(node["port"])
        json.dump(description, open(f"{folder}/cluster.json", "w"))
        return folder


class Cable:
    """TCP proxies with a one-way `delay` in seconds and no limit on their rate, which can be cut."""

    def __init__(self, delay=0.0):
        self.delay, self.is_cut, self.sockets, self.carried = delay, False, [], 0

    def to(self, port):
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(listener, port), daemon=True).start()
        return listener.getsockname()[1]

    def cut(self):
        self.is_cut = True
        while self.sockets:
            self._end(self.sockets.pop())

    def mend(self):
        self.is_cut = False

    @staticmethod
    def _end(end):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self._read, args=(source, line), daemon=True).start()
                threading.Thread(target=self._write, args=(line, sink), daemon=True).start()

    def _read(self, source, line):
        while True:
            try:
                data = source.recv(1 << 18)
            except OSError:
                data = b""
            line.put((time.monotonic() + self.delay, data))
            if not data:
                return

    def _write(self, line, sink):
        try:
            while True:
                due, data = line.get()
                if due > time.monotonic():
                    time.sleep(max(0, due - time.monotonic()))
                if not data or self.is_cut:
                    break
                sink.sendall(data)
                self.carried += len(data)
        except OSError:
            pass
        self._end(sink)


def _java(tool):
    homes = [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*25*"))
    return next(
        (f"{home}/bin/{tool}" for home in homes if home and os.path.exists(f"{home}/bin/{tool}")),
        tool,
    )


class Program:
    """The body of a Java main that links the agent. It has `args`, `say(text)` and `hear()`."""

    count = 0

    def __init__(self, body, members="", root=ROOT):
        Program.count += 1
        self.folder = f"{WORK}/program{Program.count}"
        os.mkdir(self.folder)
        with open(f"{self.folder}/Main.java", "w") as source:
            source.write(
                f"""
import io.fabricwise.agent.*; import io.fabricwise.model.*; import io.fabricwise.model.packet.*;
import java.nio.file.*; import java.time.*; import java.util.*;
public class Main {{
  static final java.io.BufferedReader IN = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
  static void say(Object text) {{ System.out.println("> " + text); System.out.flush(); }}
  static String hear() throws Exception {{ return IN.readLine(); }}
  {members}
  public static void main(String[] args) throws Exception {{ {body} }}
}}"""
            )
        built = subprocess.run(
            [
                _java("javac"),
                "-proc:none",
                "-cp",
                f"{root}/cli/target/lib/*",
                f"{self.folder}/Main.java",
            ],
            capture_output=True,
            text=True,
        )
        need(built.returncode == 0, built.stderr)

    def start(self, *args, root=ROOT):
        return Running(self, args, root)


class Running:
    def __init__(self, program, args, root):
        self.log_file = tempfile.mktemp(dir=program.folder)
        self.process = start(
            [
                _java("java"),
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                f"{program.folder}:{root}/cli/target/lib/*",
                "Main",
                *map(str, args),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(self.log_file, "w"),
            text=True,
        )

    def log(self):
        return open(self.log_file).read()

    def tell(self, text="go"):
        self.process.stdin.write(text + "\n")
        self.process.stdin.flush()

    def hear(self):
        for line in self.process.stdout:
            if line.startswith("> "):
                return line[2:].strip()
        raise SetUp("the program ended: " + self.log()[-2000:])

    def kill(self):
        self.process.kill()
        self.process.wait()
