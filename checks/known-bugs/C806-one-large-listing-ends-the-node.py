#!/usr/bin/env python3
# Trigger: a device keeps 300 files of 200 kB as tuples: plain config text, with one dash that is not ASCII. The three nodes have 512 MiB of heap.
#   A client lists ever more of them with `GET /v1/tuples`, one request at a time, and asks the next node if one does not reply.
# Expected (P104, P15): each listing is answered, is `too_large`, or gets 503.
# Got: the node that is asked ends with OutOfMemoryError, and so do the others in turn.
# Control: it lists 20 at most.
import os

os.environ["FABRICWISE_JAVA_OPTS"] = "-Xmx512m"
from clients_lib import *


def check():
    cluster, then = Cluster(3), stamp(time.time() - 60)
    text = "! edge \u2014 generated\n" + "permit ip 10.0.0.0/8 any\n" * 8000
    for first in range(0, 300, 10):
        body = "\n".join(
            json.dumps(
                {
                    "device": "files",
                    "incarnation": 1,
                    "seq": n + 1,
                    "time": then,
                    "op": "insert",
                    "relation": "file",
                    "key": {"name": f"tor-{n}"},
                    "value": {"text": f"hostname tor-{n}\n{text}"},
                }
            )
            for n in range(first, first + 10)
        )
        until(
            lambda: cluster.post("/v1/records", body.encode())[0] == 200,
            60,
            "the records to be saved",
        )
    cluster.record(
        [{"device": "files", "incarnation": 1, "op": "progress", "time": stamp(time.time() - 1)}]
    )
    for limit in (10, 20) if CONTROL else range(50, 301, 25):
        for node in cluster.nodes:
            try:
                status, listing = cluster.get(
                    "/v1/tuples",
                    node,
                    device="files",
                    relation="file",
                    limit=limit,
                    until=stamp(time.time() - 50),
                )
                print(
                    f"limit {limit}, node {node}: {status}",
                    status == 200 and (len(listing["records"]), listing["missing"]),
                )
                break
            except (OSError, http.client.HTTPException) as error:
                print(f"limit {limit}, node {node}: {error!r}")
        else:
            break
    time.sleep(3)
    ended = [node for node, process in cluster.nodes.items() if process.poll() is not None]
    full = [
        node for node in ended if "OutOfMemoryError" in open(f"{cluster.folder}/{node}.log").read()
    ]
    return bool(ended), f"nodes that ended: {ended}; with OutOfMemoryError: {full}"


main(check)
