#!/usr/bin/env python3
# Trigger: one node of three still runs 8018822. Rack 1 is on two switches, and the second discards.
# Expected (P20, P157): every node's complete answer is the same. Got: the older one has no_fault.
# With --control all three run this release.
from operator_lib import *


def history(start):
    one, two = {"prefix": "10.0.1.0/24"}, {"prefix": "10.0.2.0/24"}
    route = {"table": "main", "dst": two["prefix"], "name": "r"}
    tables = {
        "inventory": [
            ("rack", one | {"rack": 1}, {"switch": "first"}),
            ("attachment", one | {"rack": 1, "switch": "second"}, {}),
            ("rack", two | {"rack": 2}, {"switch": "far"}),
        ],
        "first": [
            ("attached", one, {}),
            ("link", {"peer": "far"}, {}),
            ("route", route, {"action": "next", "via": "far"}),
        ],
        "second": [("attached", one, {}), ("route", route, {"action": "discard", "via": ""})],
        "far": [
            ("attached", two, {}),
            ("link", {"peer": "first"}, {}),
            ("route", route, {"action": "local", "via": ""}),
        ],
    }
    for device, rows in tables.items():
        line = {"device": device, "incarnation": 1, "time": iso(start)}
        for seq, (relation, key, value) in enumerate(rows, 1):
            yield line | dict(
                seq=seq, op="insert", relation=relation, key=key, value=value, source="inventory"
            )
        yield line | {"op": "progress", "time": iso(start + 60)}


def main():
    cluster = Cluster("mixed")
    cluster.start("a", ROOT if CONTROL else release("8018822"))
    start = time.time() - 100
    cluster.up().record(list(history(start)))
    question = dict(src=1, dst=2, since=iso(start + 10), until=iso(start + 50))
    answers = [cluster.call(name, "/v1/why", **question)[1] for name in "abc"]
    verdicts = [answer["verdict"] for answer in answers if answer["complete"]]
    return len(set(verdicts)) > 1, f"the complete verdicts are {verdicts}"


run(main)
