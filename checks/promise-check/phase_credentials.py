"""Roles, revocation and rotation, under load."""

import json
import shutil
import time

from client import Client
from cluster import must
from record import iso, now, wait_for

ALLOWED = {
    "device": {"write its own"},
    "reader": {"ask", "export", "status", "metrics", "back up"},
    "monitor": {"metrics"},
    "node": set(),
    "none": set(),
    "foreign": set(),
}


def progress(device):
    return json.dumps(
        {"device": device, "incarnation": 1, "time": iso(now()), "op": "progress", "after_seq": 0}
    ).encode()


def requests():
    return {
        "ask": ("/v1/why?src=1&dst=2", None),
        "export": ("/v1/export?device=k-repo", None),
        "status": ("/v1/status", None),
        "metrics": ("/metrics", None),
        "back up": ("/v1/backup/streams?device=k-repo", None),
        "write its own": ("/v1/records", progress("own-1")),
        "write another's": ("/v1/records", progress("own-1") + b"\n" + progress("other")),
        "revoke": ("/v1/revocations", b'{"serials": []}'),
        "drain": ("/v1/nodes/drain", b'{"name": "nobody"}'),
    }


def credentials(run):
    cluster = run.deploy("abc").up()
    run.begin(cluster, declares=False)
    fact = run.record.fact

    def client(folder, credential="credential.pem"):
        return Client(folder, cluster.addresses, [], run.record, credential)

    def reads(holder, node):
        return holder.send(node, "/v1/nodes")[0] == 200

    for role, more in (("device", ["--devices", "own-*"]), ("reader", []), ("monitor", [])):
        must(
            "credential",
            "issue",
            role,
            "--role",
            role,
            "--out",
            run.folder / role,
            *more,
            "--cluster",
            cluster.admin,
        )
    must("init", "--cluster", run.folder / "foreign", "z=10.78.0.99:7170")
    holders = {role: client(run.folder / role) for role in ("device", "reader", "monitor")}
    holders["node"] = client(cluster.host("a"), "a/credential.pem")
    holders["none"] = client(cluster.admin, None)
    holders["foreign"] = client(cluster.admin, run.folder / "foreign" / "credential.pem")
    for role, holder in holders.items():
        for what, request in requests().items():
            status, text, _ = holder.send("b", *request)
            refused = status in (0, 401, 403) or status == 422 and "may not" in text
            outcome = "refused" if refused else "allowed" if status == 200 else text
            fact(
                "P43", f"{role}: {what}", "allowed" if what in ALLOWED[role] else "refused", outcome
            )
    fact("P43", "none: /ready", 200, holders["none"].send("a", "/ready")[0])

    with run.fault("kill c; rotate a reader's credential meanwhile", "P29"):
        old = holders["reader"]
        fact(
            "P44",
            "the reader reads, and keeps its connections",
            True,
            all(reads(old, n) for n in "abc"),
        )
        cluster.stop("c")
        code = cluster.run("credential", "rotate", "reader", "--out", run.folder / "reader")[0]
        fact("P45", "credential rotate exits", 0, code)
        time.sleep(3)
        fact(
            "P44",
            "nodes that admit the old credential after 3 s",
            [],
            [n for n in "ab" if reads(old, n)],
        )
        fact("P45", "the new credential reads", True, reads(client(run.folder / "reader"), "a"))
        cluster.start("c")
        admitted = []
        wait_for(lambda: admitted.append(reads(old, "c")) or cluster.ready("c"), 60)
        fact(
            "P44",
            "a node that was down admits it as it starts",
            False,
            any(admitted) or reads(old, "c"),
        )
    cluster.run("credential", "revoke", "device")
    time.sleep(2)
    writes = [n for n in "abc" if holders["device"].send(n, *requests()["write its own"])[0] == 200]
    fact("P44", "nodes that admit a revoked writer after 2 s", [], writes)

    with run.fault("rotate a and b in the admin's folder, as the alert advises", "P45"):
        rotated = [node for node in "ab" if cluster.run("credential", "rotate", node)[0] == 0]
        time.sleep(5)
        fact("P45", "all nodes serve 5 s after the rotations", True, cluster.well())
        for node in rotated:
            shutil.copy(cluster.admin / node / "credential.pem", cluster.host(node) / node)
    with run.fault("rotate each node's credential into its own folder", "P45"):
        for node in "abc":
            code, _, errors = cluster.run("credential", "rotate", node, "--out", cluster.host(node))
            fact("P45", f"credential rotate {node} --out exits ({errors[-200:]})", 0, code)
            time.sleep(2)
    run.finish()
