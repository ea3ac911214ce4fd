"""The HTTP client. It logs each request with its reply, and can move on from a slow node."""

import http.client
import json
import queue
import random
import ssl
import threading
from collections import defaultdict, deque
from urllib.parse import urlencode

from record import background, now

MOVE_ON_AFTER = 0.15
TIMEOUT = 8
LAST = threading.local()  # `headers` are those of this thread's last reply


class Client:
    observe = None  # is told of every exchange, if set

    def __init__(self, folder, addresses, members, record, credential="credential.pem"):
        self.addresses, self.members, self.record = addresses, members, record
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        if credential:
            self.tls.load_cert_chain(folder / credential)
        self.idle = defaultdict(deque)

    def send(self, node, path, body=None, timeout=TIMEOUT, headers=None):
        """The status (0 for no reply), the text, and whether the node says it is cut off."""
        began, LAST.headers = now(), {}
        status, text = self.exchange(node, path, body, timeout, headers)
        if self.observe:
            self.observe(node, path, body, status, text, began)
        return status, text, "fabricwise-cut-off" in LAST.headers

    def exchange(self, node, path, body, timeout, headers):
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
                return self.exchange(node, path, body, timeout, headers)
            return 0, repr(error)
        if connection.sock:
            self.idle[node].append(connection)
        LAST.headers = {name.lower(): value for name, value in reply.getheaders()}
        return reply.status, text

    def call(self, node, route, query=None, body=None, **notes):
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

    def get(self, node, route, query=None, **notes):
        """The reply's JSON, or None."""
        call = self.call(node, route, query, **notes)
        return json.loads(call["text"]) if call["status"] == 200 else None

    def any_node(self, route, query=None, body=None, **notes):
        """Tries each node in turn, the next after an error or 150 ms. Returns the best call."""
        untried = random.sample(self.members, len(self.members))
        replies, open_calls, best = queue.SimpleQueue(), 0, None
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
            if best is None or best["status"] != 200:
                best = call
        return best
