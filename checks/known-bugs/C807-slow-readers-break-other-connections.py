#!/usr/bin/env python3
# Trigger: under one reader's credential, 60 clients on slow lines (500 kB/s) each ask one node for a listing of 20 MB, within 12 s. The node has 512 MiB of heap.
#   Meanwhile another credential records a line and asks for one tuple, again and again.
# Expected (P99, P101, P104): the flood is answered or gets 503, and every request of the other credential gets a reply.
# Got: unsent replies use up the node's direct memory ("OutOfMemoryError: Cannot reserve ... direct buffer memory"), and connections of both credentials break.
# Control: five such clients.
import collections
import os

os.environ["FABRICWISE_JAVA_OPTS"] = "-Xmx512m"
from clients_lib import *


def check():
    cluster, then, reader = Cluster(), stamp(time.time() - 60), WORK + "/reader"
    need(
        cluster.run("credential", "issue", "script", "--role", "reader", "--out", reader).returncode
        == 0,
        "a credential",
    )

    def line(device, n):
        return {
            "device": device,
            "incarnation": 1,
            "seq": n + 1,
            "time": then,
            "op": "insert",
            "relation": "file",
            "key": {"k": n},
            "value": {"text": f"hostname tor-{n}\n" + "permit ip 10.0.0.0/8 any\n" * 8000},
        }

    for first in range(0, 100, 10):
        cluster.record([line("files", n) for n in range(first, first + 10)])
    tls = ssl.create_default_context(cafile=f"{reader}/ca.pem")
    tls.load_cert_chain(f"{reader}/credential.pem")
    flood, other, end = collections.Counter(), collections.Counter(), time.time() + 25

    def read_slowly(after):
        time.sleep(after)
        connection = http.client.HTTPSConnection(
            "127.0.0.1", cluster.ports["a"], context=tls, timeout=65
        )
        try:
            connection.request("GET", "/v1/tuples?device=files&relation=file")
            reply = connection.getresponse()
            while (more := reply.read(100_000)) and time.time() < end:
                time.sleep(0.2)
            flood[reply.status if more or not reply.length else "cut"] += 1
        except (OSError, http.client.HTTPException):
            flood["cut"] += 1
        connection.close()

    readers = [
        threading.Thread(target=read_slowly, args=(n / 5,)) for n in range(5 if CONTROL else 60)
    ]
    for each in readers:
        each.start()
    while time.time() < end:
        for what, call in (
            (
                "write",
                lambda: cluster.post(
                    "/v1/records", json.dumps(line("app", other["write", 200])).encode()
                ),
            ),
            ("explain", lambda: cluster.get("/v1/explain", id="files/1/1")),
        ):
            try:
                other[what, call()[0]] += 1
            except (OSError, http.client.HTTPException):
                other[what, "cut"] += 1
        time.sleep(0.05)
    for each in readers:
        each.join()
    errors = open(cluster.folder + "/a.log").read().count("OutOfMemoryError")
    return bool(errors or other["write", "cut"] or other["explain", "cut"]), (
        f"{errors} OutOfMemoryErrors in the log; exit status {cluster.nodes['a'].poll()}; the flood: {dict(flood)}; the other credential: {dict(other)}"
    )


main(check)
