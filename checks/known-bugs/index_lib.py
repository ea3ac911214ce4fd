"""Recorders as separate processes in a temporary folder, and a writer of JSON Lines. Times are microseconds."""

import contextlib
import datetime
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
import urllib.parse

S = 1_000_000
CONTROL = "--control" in sys.argv
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def now():
    return time.time_ns() // 1000


def iso(micros):
    return (EPOCH + datetime.timedelta(microseconds=micros)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def micros(text):
    return (
        datetime.datetime.fromisoformat(text.replace("Z", "+00:00")) - EPOCH
    ) // datetime.timedelta(microseconds=1)


def give_up(why):
    print("set-up failed:", why)
    sys.exit(2)


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports


class Cluster:
    def __init__(self, names="abc", settings=None, heap="700m"):
        self.names, self.settings, self.heap = list(names), settings or {}, heap
        self.top = tempfile.mkdtemp(prefix="fabricwise-")
        self.folder, self.processes, self.local = self.top + "/cluster", {}, threading.local()
        self.ports = dict(zip(self.names, free_ports(len(self.names)), strict=False))

    def command(self, *words, folder=None, timeout=200):
        return subprocess.run(
            ["./fabricwise", *words, "--cluster", folder or self.folder],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def init(self):
        made = self.command(
            "init", *[f"{name}=127.0.0.1:{port}" for name, port in self.ports.items()]
        )
        if made.returncode:
            give_up(made.stderr)
        for name in self.names:
            self.configure(name, self.settings)
        self.tls = ssl.create_default_context(cafile=f"{self.folder}/ca.pem")
        self.tls.load_cert_chain(f"{self.folder}/credential.pem")

    def __enter__(self):
        try:
            self.init()
            self.start(*self.names)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop(name)
        shutil.rmtree(self.top, ignore_errors=True)

    def host(self, name):
        return f"{self.folder}/hosts/{name}"

    def data(self, name):
        return f"{self.host(name)}/{name}/data"

    def configure(self, name, settings):
        path = f"{self.host(name)}/fabricwise.conf"
        kept = [line for line in open(path) if line.split("=")[0].strip() not in settings]
        open(path, "w").write(
            "".join(kept) + "".join(f"\n{key} = {value}\n" for key, value in settings.items())
        )

    def start(self, *names, wait="serving"):
        for name in names:
            self.processes[name] = subprocess.Popen(
                ["./fabricwise", "serve", "--cluster", self.host(name)],
                stdout=open(f"{self.top}/{name}.log", "a"),
                stderr=subprocess.STDOUT,
                env=dict(
                    os.environ, FABRICWISE_JAVA_OPTS=f"-Xmx{self.heap} -XX:TieredStopAtLevel=1"
                ),
            )
        for name in names if wait else ():
            self.await_(name, wait)

    def await_(self, name, what="ready", seconds=90):
        end = time.time() + seconds
        while self.call(name, "GET", "/" + what)["status"] != 200:
            if time.time() > end:
                give_up(f"{name} is not {what}: " + open(f"{self.top}/{name}.log").read()[-600:])
            time.sleep(0.1)

    def stop(self, name, how=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(how)
        process.wait()

    def call(self, name, method, path, body=None, timeout=20):
        links = self.local.__dict__
        for again in (name in links, False):
            try:
                if name not in links:
                    links[name] = http.client.HTTPSConnection(
                        "127.0.0.1", self.ports[name], context=self.tls, timeout=timeout
                    )
                    links[name].connect()
                    links[name].sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if links[name].sock:
                    links[name].sock.settimeout(timeout)
                links[name].request(method, path, body)
                reply = links[name].getresponse()
                text = reply.read()
                found = json.loads(text) if text.startswith(b"{") else {"text": text.decode()}
                return dict(
                    found,
                    status=reply.status,
                    **({"cut_off": True} if reply.getheader("fabricwise-cut-off") else {}),
                )
            except (OSError, http.client.HTTPException) as failure:
                links.pop(name).close()
                if not again or isinstance(failure, TimeoutError):
                    return {"status": 0, "error": repr(failure)}

    def get(self, name, what, timeout=20, **parameters):
        return self.call(
            name, "GET", f"/v1/{what}?" + urllib.parse.urlencode(parameters), timeout=timeout
        )

    def record(self, lines, seconds=60, timeout=10):
        """Sends the lines to one running node after another, until one has saved them."""
        body, end = "\n".join(map(json.dumps, lines)).encode(), time.time() + seconds
        reply = None
        while lines:
            for name in [each for each in self.names if each in self.processes]:
                reply = self.call(name, "POST", "/v1/records", body, timeout)
                if reply["status"] == 200:
                    self.names = [name] + [each for each in self.names if each != name]
                    return
                if reply["status"] == 400 or (reply.get("refusal") or {}).get("bad"):
                    give_up(f"{reply} {lines[(reply.get('refusal') or {}).get('line', 1) - 1]}")
            if time.time() > end:
                give_up(reply)
            time.sleep(0.05)


class Book:
    """Numbers each device's records, and keeps the lines until they are taken."""

    def __init__(self):
        self.incarnation, self.seq, self.lines = {}, {}, []

    def add(self, device, at, op, relation=None, key=None, value=None, **more):
        incarnation = self.incarnation.setdefault(device, 1)
        seq = self.seq[device] = self.seq.get(device, 0) + 1
        line = dict(device=device, incarnation=incarnation, seq=seq, time=iso(at), op=op, **more)
        line.update(
            {"relation": relation, "key": key} if relation else {},
            **({} if value is None else {"value": value}),
        )
        self.lines.append(line)
        return f"{device}/{incarnation}/{seq}"

    def fact(self, device, at, relation, key, value=None):
        return self.add(device, at, "insert", relation, key, value or {}, source="inventory")

    def restart(self, device, step=1):
        self.incarnation[device], self.seq[device] = self.incarnation.get(device, 0) + step, 0

    def mark(self, at, devices=None):
        for device in self.incarnation if devices is None else devices:
            self.lines.append(
                dict(
                    device=device, incarnation=self.incarnation[device], time=iso(at), op="progress"
                )
            )

    def take(self):
        lines, self.lines = self.lines, []
        return lines


def leaf_spine(book, at, leaves=2, spines=1, idle=70):
    """Rack N is 10.0.N.0/24 on leaf-N. The idle switches make the fabric a large one."""
    for rack in range(1, leaves + 1):
        leaf, prefix = f"leaf-{rack}", f"10.0.{rack}.0/24"
        book.fact("inventory", at, "rack", {"rack": rack, "prefix": prefix}, {"switch": leaf})
        book.fact(leaf, at, "attached", {"prefix": prefix})
        book.fact(
            leaf,
            at,
            "route",
            {"table": "main", "dst": prefix, "name": "own"},
            {"action": "local", "via": ""},
        )
        book.fact(
            leaf,
            at,
            "route",
            {"table": "main", "dst": "0.0.0.0/0", "name": "up"},
            {"action": "group", "via": "up"},
        )
        for spine in (f"spine-{number}" for number in range(1, spines + 1)):
            book.fact(leaf, at, "link", {"peer": spine})
            book.fact(leaf, at, "member", {"group": "up", "next": spine})
            book.fact(spine, at, "link", {"peer": leaf})
            book.fact(
                spine,
                at,
                "route",
                {"table": "main", "dst": prefix, "name": "down"},
                {"action": "next", "via": leaf},
            )
    for number in range(idle):
        book.fact(f"idle-{number}", at, "link", {"peer": "nobody"})


def brief(answer):
    if answer["status"] != 200:
        return f"HTTP {answer['status']}: {answer.get('error')}"
    lacking = sorted({f"{each['device']} {each['reason']}" for each in answer["missing"]})
    causes = [
        f"{each['file']}:{each['line']}" if "file" in each else each["vertex"]
        for each in answer["causes"]
    ]
    return f"{'complete' if answer['complete'] else f'incomplete {lacking}'} {answer['verdict']} {causes}"


def chain(book, number, at, net=10):
    """Racks 2N+1 and 2N+2, joined by the switches src-N, mid-N and dst-N. Returns the second rack's prefix."""
    middle = f"mid-{number}"
    for end, leaf in enumerate([f"src-{number}", f"dst-{number}"], 1):
        prefix = f"{net}.{number}.{end}.0/24"
        book.fact(
            "inventory", at, "rack", {"rack": 2 * number + end, "prefix": prefix}, {"switch": leaf}
        )
        book.fact(leaf, at, "attached", {"prefix": prefix})
        book.fact(leaf, at, "link", {"peer": middle})
        book.fact(middle, at, "link", {"peer": leaf})
        book.fact(
            leaf,
            at,
            "route",
            {"table": "main", "dst": prefix, "name": "own"},
            {"action": "local", "via": ""},
        )
        book.fact(
            leaf,
            at,
            "route",
            {"table": "main", "dst": "0.0.0.0/0", "name": "up"},
            {"action": "next", "via": middle},
        )
        book.fact(
            middle,
            at,
            "route",
            {"table": "main", "dst": prefix, "name": "down"},
            {"action": "next", "via": leaf},
        )
    return prefix


class RelayedCluster(Cluster):
    """Each node listens on 127.0.0.2, behind a relay at its own address. The relays drop the connections of the pairs in `broken`."""

    def init(self):
        self.settings, self.broken, self.links = dict(self.settings, listen="127.0.0.2"), [], []
        super().init()
        for name, port in self.ports.items():
            threading.Thread(
                target=self.accept,
                args=(name, socket.create_server(("127.0.0.1", port))),
                daemon=True,
            ).start()

    def accept(self, name, server):
        while True:
            near, (_, port) = server.accept()
            threading.Thread(target=self.relay, args=(name, near, port), daemon=True).start()

    def caller(self, port, to):
        rows = [
            line.split()
            for table in ("tcp", "tcp6")
            if os.path.exists(f"/proc/net/{table}")
            for line in open(f"/proc/net/{table}")
        ]
        wanted = {
            f"socket:[{row[9]}]"
            for row in rows
            if row[1].endswith(f":{port:04X}") and row[2].endswith(f":{to:04X}")
        }
        for name, process in list(self.processes.items()):
            for entry in os.scandir(f"/proc/{process.pid}/fd"):
                try:
                    if os.readlink(entry.path) in wanted:
                        return name
                except OSError:
                    pass

    def relay(self, name, near, port):
        try:
            pair = {name, self.caller(port, self.ports[name])}
            self.links.append((pair, near))
            if pair in self.broken:
                return near.close()
            far = socket.create_connection(("127.0.0.2", self.ports[name]))
        except OSError:
            return near.close()
        threading.Thread(target=self.pump, args=(far, near), daemon=True).start()
        self.pump(near, far)

    def pump(self, source, sink):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        self.hang_up(source, sink)

    def hang_up(self, *sockets):
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def break_link(self, *pair):
        self.broken.append(set(pair))
        self.hang_up(*[near for its, near in list(self.links) if its == set(pair)])
