"""The HTTP client. It logs each request with its reply, and can move on from a slow node."""

import http.client
import json
import queue
import random
import ssl
from collections import defaultdict, deque
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from ..record import Json, Record, background, now

MOVE_ON_AFTER = 0.15
TIMEOUT = 8


class Client:
    def __init__(
        self,
        folder: Path,
        addresses: dict[str, str],
        members: list[str],
        record: Record,
        credential: str | Path | None = "credential.pem",
    ) -> None:
        self.addresses, self.members, self.record = addresses, members, record
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        if credential:
            self.tls.load_cert_chain(folder / credential)
        self.idle: dict[str, deque[http.client.HTTPSConnection]] = defaultdict(deque)
        self.timeout = TIMEOUT

    def send(
        self,
        node: str,
        path: str,
        body: bytes | None = None,
        timeout: float = 0,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, str, bool]:
        """The status (0 for no reply), the text, and whether the node says it is cut off."""
        timeout = timeout or self.timeout
        try:
            connection, reused = self.idle[node].pop(), True
            connection.sock.settimeout(timeout)
        except IndexError:
            address, reused = self.addresses[node], False
            connection = http.client.HTTPSConnection(address, timeout=timeout, context=self.tls)
        try:
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            reply = connection.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if reused and not isinstance(error, TimeoutError):
                self.idle[node].clear()  # they are from before the node's restart
                return self.send(node, path, body, timeout, headers)
            return 0, repr(error), False
        if connection.sock:
            self.idle[node].append(connection)
        return reply.status, text, reply.getheader("fabricwise-cut-off") is not None

    def call(
        self,
        node: str,
        route: str,
        query: Json | None = None,
        body: bytes | None = None,
        **notes: Any,
    ) -> Json:
        began = now()
        path = f"/v1/{route}" + (f"?{urlencode(query)}" if query else "")
        status, text, cut_off = self.send(node, path, body)
        fields = {
            "node": node,
            "route": route,
            "query": query or {},
            "status": status,
            "text": text,
        }
        return self.record.add("call", began=began, ended=now(), cut_off=cut_off, **fields, **notes)

    def get(self, node: str, route: str, query: Json | None = None, **notes: Any) -> Json | None:
        """The reply's JSON, or None."""
        call = self.call(node, route, query, **notes)
        return json.loads(call["text"]) if call["status"] == 200 else None

    def any_node(
        self, route: str, query: Json | None = None, body: bytes | None = None, **notes: Any
    ) -> Json:
        """Tries each node in turn, the next after an error or 150 ms. Returns the best call."""
        untried = random.sample(self.members, len(self.members))
        replies: queue.SimpleQueue[Json] = queue.SimpleQueue()
        best: Json = {}
        open_calls = 0
        while untried or open_calls:
            if untried:
                node = untried.pop()
                background(lambda n: replies.put(self.call(n, route, query, body, **notes)), node)
                open_calls += 1
            try:
                call = replies.get(timeout=MOVE_ON_AFTER if untried else 4 * TIMEOUT)
            except queue.Empty:
                continue
            open_calls -= 1
            if call["status"] == 200 and not call["cut_off"]:
                return call
            if best.get("status") != 200:
                best = call
        return best
