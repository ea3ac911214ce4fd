"""Set-up shared by the scripts about the operator's tools: a deployed cluster of real processes."""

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
from datetime import UTC, datetime, timezone

ROOT = os.getcwd()
CONTROL = "--control" in sys.argv
WORK = tempfile.mkdtemp(prefix="fw-operator-")
ENV = dict(
    os.environ,
    FABRICWISE_JAVA_OPTS=os.environ.get("FABRICWISE_JAVA_OPTS", "-Xmx700m -XX:TieredStopAtLevel=1")
    + " -Djava.io.tmpdir="
    + WORK,
)
CHILDREN, BEGAN, ENDING = [], time.time(), threading.Event()


class SetupFailed(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.time() - BEGAN), *words, flush=True)


def release(commit):
    root = os.environ.get("FABRICWISE_" + commit.upper())
    if not root:
        raise SetupFailed(f"set FABRICWISE_{commit.upper()} to a built checkout of that commit")
    return root


def iso(seconds=None):
    return datetime.fromtimestamp(time.time() if seconds is None else seconds, UTC).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


def seconds(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def launcher(root):
    return root + ("/fabricwise" if os.path.exists(root + "/fabricwise") else "/bin/fabricwise")


def spawn(command, **options):
    child = subprocess.Popen([str(word) for word in command], **dict({"env": ENV}, **options))
    CHILDREN.append(child)
    return child


def fw(*words, root=ROOT, check=True, timeout=240):
    """Runs a command, and gives its status, output and errors."""
    child = spawn(
        [launcher(root), *words],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        out, err = child.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        child.kill()
        out, err = child.communicate()
    if check and child.returncode:
        raise SetupFailed(
            "{}: status {}: {}".format(
                " ".join(map(str, words)), child.returncode, (out + err)[-600:]
            )
        )
    return child.returncode, out, err


def wait_for(test, limit=90, what=None):
    end = time.time() + limit
    while time.time() < end:
        value = test()
        if value:
            return value
        time.sleep(0.2)
    if what:
        raise SetupFailed("timed out waiting for " + what)


def free_port(taken=None):
    if taken is None:
        taken = set()
    for port in range(20000 + os.getpid() * 37 % 10000, 32000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in taken:
            taken.add(port)
            return port


def tls_of(folder):
    tls = ssl.create_default_context(cafile=folder + "/ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(folder + "/credential.pem")
    return tls


class Cluster:
    """`init`, a copied folder for each host, and `serve` under a service manager, as in docs/operations.md."""

    def __init__(self, label, names="abc", root=ROOT, settings="", options=(), zones=None):
        self.label, self.root, self.settings, self.managed = label, root, settings, True
        self.folder = f"{WORK}/{label}"
        self.ports = {name: free_port() for name in names}
        self.running, self.roots, self.lock = {}, {}, threading.RLock()
        nodes = [self.address(name) + ("@" + zones[name] if zones else "") for name in names]
        fw("init", "--cluster", self.folder, *options, *nodes, root=root)
        self.tls = tls_of(self.folder)
        for name in names:
            self.deploy(name)
        threading.Thread(target=self.manage, daemon=True).start()

    def address(self, name):
        return "%s=127.0.0.1:%d" % (name, self.ports[name])

    def host(self, name):
        return f"{WORK}/{self.label}-host-{name}"

    def data(self, name):
        return f"{self.host(name)}/{name}/data"

    def deploy(self, name):
        shutil.copytree(f"{self.folder}/hosts/{name}", self.host(name), dirs_exist_ok=True)
        with open(self.host(name) + "/fabricwise.conf", "a") as file:
            file.write(self.settings)

    def manage(self):
        while not ENDING.wait(0.3):
            with self.lock:
                for name, child in list(self.running.items()):
                    if child.poll() not in (None, 2) and self.managed and not ENDING.is_set():
                        say(name, "exited with status", child.returncode, "and is started again")
                        self.start(name)

    def start(self, name, root=None):
        with self.lock:
            self.roots[name] = root or self.roots.get(name, self.root)
            with open(self.host(name) + ".log", "a") as log:
                self.running[name] = spawn(
                    [launcher(self.roots[name]), "serve", "--cluster", self.host(name)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def stop(self, name, how=signal.SIGKILL):
        with self.lock:
            child = self.running.pop(name)
        child.send_signal(how)
        return child.wait()

    def send(self, name, how):
        self.running[name].send_signal(how)

    def up(self, root=None):
        for name in self.ports:
            if name not in self.running:
                self.start(name, root)
        return self.ready(probe="/serving")

    def down(self, how=signal.SIGKILL):
        with self.lock:
            children, self.running = list(self.running.values()), {}
        for child in children:
            child.send_signal(how)
        for child in children:
            child.wait()

    def ready(self, names=None, limit=120, probe="/ready"):
        for name in list(names or self.running):
            if not wait_for(lambda: self.call(name, probe, timeout=3)[0] == 200, limit):
                raise SetupFailed(
                    f"{name} is not ready: {self.call(name, probe, timeout=3)} {self.log(name)[-600:]}"
                )
        return self

    def log(self, name):
        with open(self.host(name) + ".log") as file:
            return file.read()

    def fw(self, *words, **options):
        return fw(*words, "--cluster", self.folder, **options)

    def add(self, name, root=ROOT, zone=""):
        self.ports.setdefault(name, free_port())
        self.fw("node", "add", self.address(name) + zone, root=root)
        self.deploy(name)
        self.start(name, root)

    def call(self, name, path, body=None, timeout=30, tls=None, **query):
        """The status and the reply; status 0 if there was none."""
        link = http.client.HTTPSConnection(
            "127.0.0.1", self.ports[name], context=tls or self.tls, timeout=timeout
        )
        try:
            link.request(
                "GET" if body is None else "POST",
                path + ("?" + urllib.parse.urlencode(query) if query else ""),
                body,
            )
            reply = link.getresponse()
            data = reply.read()
            return reply.status, json.loads(data) if "json" in reply.getheader(
                "content-type", ""
            ) else data
        except (OSError, http.client.HTTPException) as failure:
            return 0, repr(failure)
        finally:
            link.close()

    def record(self, lines, limit=60):
        body = "\n".join(json.dumps(line) for line in lines).encode()
        end, reply = time.time() + limit, None
        while time.time() < end:
            for name in list(self.running):
                status, reply = self.call(name, "/v1/records", body, timeout=20)
                if status == 200:
                    return
                if status == 422 and reply["refusal"]["bad"]:
                    raise SetupFailed(f"refused: {reply}")
            time.sleep(0.2)
        raise SetupFailed(f"not recorded: {reply}")

    def export(self, name, device):
        """A device's lines, and why they are incomplete, if they are."""
        lines, query = [], {}
        while True:
            status, page = self.call(name, "/v1/export", device=device, **query)
            if status != 200:
                return lines, f"status {status}: {page}"
            lines += [json.loads(line) if isinstance(line, str) else line for line in page["lines"]]
            if not page.get("next"):
                return lines, page.get("incomplete")
            query = {"from": page["next"]}

    def settled(self, name, count):
        status, reply = self.call(name, "/v1/nodes")
        holders = [node for node in reply["nodes"] if node["shards"]] if status == 200 else []
        return (
            len(holders) == count
            and all(node["state"] == "up" and not node["moving"] for node in holders)
            and max(node["shards"] for node in holders) - min(node["shards"] for node in holders)
            <= 1
        )


def run(main):
    """`main` gives whether the bug showed, and a line that says what happened."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status, line = 2, "set-up failed: interrupted"
    try:
        broken, line = main()
        status, line = (1, "BUG: " + line) if broken else (0, "OK: " + line)
    except SetupFailed as failure:
        line = "set-up failed: " + " ".join(str(failure).split())
    except Exception as failure:
        traceback.print_exc()
        line = f"set-up failed: {failure!r}"
    finally:
        ENDING.set()
        time.sleep(0.4)
        for child in CHILDREN:
            if child.poll() is None:
                child.kill()
                child.wait()
        if os.environ.get("KEEP"):
            print("kept", WORK)
        else:
            shutil.rmtree(WORK, ignore_errors=True)
        print(line, flush=True)
        os._exit(status)


def java(source, *words, root=ROOT, **options):
    """Runs a one-file program that links the agent of a checkout."""
    folder = tempfile.mkdtemp(dir=WORK)
    with open(folder + "/Program.java", "w") as file:
        file.write(source)
    command = os.environ["JAVA_HOME"] + "/bin/java" if "JAVA_HOME" in os.environ else "java"
    return spawn(
        [
            command,
            "-Xmx500m",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Djava.io.tmpdir=" + WORK,
            "-cp",
            root + "/cli/target/lib/*",
            folder + "/Program.java",
            *words,
        ],
        text=True,
        **options,
    )
