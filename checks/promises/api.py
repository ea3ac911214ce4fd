"""A client of the HTTP API that logs every attempt."""

import contextlib
import http.client
import itertools
import json
import queue
import random
import ssl
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from urllib.parse import urlencode

from .record import Attempt, Json, now

NODES = "/v1/nodes"
# A fault is over once its nodes serve. The next may be made once they are ready.
SERVING, READY = "/serving", "/ready"
# Long, so that a paused node answers, when it wakes, what it was asked while frozen.
TIMEOUT_S = 15
HEDGE_AFTER_S = 0.15


class Api:
    def __init__(self, cluster: Path, on_reply: Callable[[Attempt], None]) -> None:
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        self._addresses = {node["name"]: (node["host"], node["port"]) for node in nodes}
        # The members, by the newest map that a node has shown. Former ones can still be asked.
        self.nodes: list[str] = list(self._addresses)
        self._map_version = 0
        self._tls = ssl.create_default_context(cafile=cluster / "ca.pem")
        self._tls.load_cert_chain(cluster / "credential.pem")
        self._idle: dict[str, list[http.client.HTTPSConnection]] = defaultdict(list)
        self._busy = {node: threading.Semaphore(32) for node in self.nodes}
        self._calls = itertools.count(1)
        self._cluster = cluster
        self._on_reply = on_reply

    def learn_members(self) -> list[Json]:
        """Returns them as one node sees them, unless its map is older than one seen before."""
        reply = self.any("members", NODES).reply
        if reply.get("map_version", 0) > self._map_version:
            for node in reply["nodes"]:
                host, _, port = node["address"].rpartition(":")
                self._addresses[node["name"]] = (host.strip("[]"), int(port))
                self._busy.setdefault(node["name"], threading.Semaphore(32))
            self.nodes = [node["name"] for node in reply["nodes"]]
            self._map_version = reply["map_version"]
        return list(reply["nodes"]) if reply.get("map_version") == self._map_version else []

    def is_ok(self, node: str, probe: str) -> bool:
        return is_ok(self._cluster, *self._addresses[node], probe)

    def one(
        self, node: str, purpose: str, path: str, lines: Sequence[Json] = (), /, **params: str
    ) -> Attempt:
        """Asks this node and no other."""
        return self._send(Attempt(purpose, next(self._calls), node, path, params, [*lines], now()))

    def any(self, purpose: str, path: str, lines: Sequence[Json] = (), /, **params: str) -> Attempt:
        """Asks the nodes in a random order, moving on when one fails or is slow.

        An incomplete answer is an answer. If every node fails, returns the last failure.
        """
        call = next(self._calls)
        replies: queue.SimpleQueue[Attempt] = queue.SimpleQueue()
        untried = sorted(self.nodes, key=lambda _: random.random())
        waiting = 0

        def ask(node: str) -> None:
            attempt = Attempt(purpose, call, node, path, params, [*lines], now())
            # A node that swallows requests may not take all our threads.
            if self._busy[node].acquire(blocking=False):
                self._send(attempt)
                self._busy[node].release()
            replies.put(attempt)

        while True:
            if untried:
                threading.Thread(target=ask, args=[untried.pop()], name="attempt").start()
                waiting += 1
            with contextlib.suppress(queue.Empty):
                attempt = replies.get(timeout=HEDGE_AFTER_S if untried else None)
                waiting -= 1
                if attempt.status == 200 or not (untried or waiting):
                    return attempt

    def _send(self, attempt: Attempt) -> Attempt:
        idle = self._idle[attempt.node]
        try:
            connection = idle.pop()
        except IndexError:
            host, port = self._addresses[attempt.node]
            connection = http.client.HTTPSConnection(
                host, port, timeout=TIMEOUT_S, context=self._tls
            )
        body = "".join(json.dumps(line) + "\n" for line in attempt.lines).encode()
        url = f"{attempt.path}?{urlencode(attempt.params)}".rstrip("?")
        try:
            connection.request("POST" if body else "GET", url, body or None)
            response = connection.getresponse()
            attempt.reply = _document(response.read())
            attempt.status = response.status
            idle.append(connection)
        except (OSError, http.client.HTTPException) as error:
            attempt.reply = {"error": repr(error)}
            connection.close()
            idle.clear()  # They lead to the same dead process.
        attempt.done = now()
        self._on_reply(attempt)
        return attempt


def is_ok(cluster: Path, host: str, port: int, probe: str) -> bool:
    tls = ssl.create_default_context(cafile=cluster / "ca.pem")
    connection = http.client.HTTPSConnection(host, port, timeout=TIMEOUT_S, context=tls)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", probe)
        return connection.getresponse().status == 200
    return False


def _document(body: bytes) -> Json:
    try:
        return dict(json.loads(body))
    except ValueError:
        return {"error": body.decode(errors="replace")}
