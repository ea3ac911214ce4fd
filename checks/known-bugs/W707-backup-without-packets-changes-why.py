#!/usr/bin/env python3
# Trigger: two lines deny two ports of one pair at one switch. `backup --no-packets` is taken, and restored. There is no fault.
# Expected: single packets are what "`why` does not need" (docs/backup.md), so each complete answer is the same there (P41).
# Got: `why` now reads packets to tell whose the drops are, so a complete, confirmed answer becomes incomplete and unconfirmed.
# --control: the backup has the packets.
from operator_lib import *

SCENARIO = """name: two ports
purpose: Two denies share one counter.
seed: 3
duration_s: 18
fabric:
  pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1]}]
  spines_per_plane: 1
traffic: {packets_per_s: 4000, active_pairs: 4, zipf: 0.9, asked_pair_pps: 1000}
incidents:
- id: ports
  story: Two ports are denied in turn.
  changes:
  - {id: first, at: 4, kind: config, file: acl.conf, line: 12, stmt: {type: acl, devices: tor-3, priority: 500, action: deny, dst: 'rack:3', port: 5432}}
  - {id: second, at: 8, kind: config, file: acl.conf, line: 13, stmt: {type: acl, devices: tor-3, priority: 501, action: deny, dst: 'rack:3', port: 23}}
  decoys: []
  questions:
  - {id: ports, at: 16, src: 0, dst: 3, about: [0, 7],
     truth: {verdict: cause, symptom: acl_deny, where: [tor-3], loss: 0.25, ended: null, causes: [first], relation: single}}
must_hold: {promises: [durable]}
"""


def gist(cluster, question):
    code, answer = cluster.call("a", "/v1/why", src=0, dst=3, **question)
    if code != 200:
        raise SetupFailed(str(answer))
    loss = answer.get("loss") or {}
    return {
        "complete": answer["complete"],
        "verdict": answer["verdict"],
        "confirmed": answer.get("confirmed"),
        "lines": [cause.get("line") for cause in answer["causes"]],
        "share": loss.get("share"),
        "evidence": loss.get("evidence"),
    }


def main():
    source = Cluster("source", "a").up()
    with open(WORK + "/ports.yaml", "w") as file:
        file.write(SCENARIO)
    code, out, err = source.fw("sim", "run", WORK + "/ports.yaml", check=False)
    changes = source.call("a", "/v1/changes", file="acl.conf:12")[1].get("records")
    if not changes:
        raise SetupFailed(out + err)
    first = seconds(changes[-1]["time"])
    window = {"since": iso(first - 3), "until": iso(first + 9)}
    questions = [window, dict(window, port=5432), dict(window, port=23)]
    before = [gist(source, question) for question in questions]
    if not any(answer["complete"] for answer in before):
        raise SetupFailed("no answer is complete before the backup")
    source.fw("backup", WORK + "/backup", *([] if CONTROL else ["--no-packets"]))
    source.down()
    restored = Cluster("restored", "a")
    fw("restore", WORK + "/backup", "--cluster", restored.host("a"))
    restored.up()
    pairs = list(zip(before, [gist(restored, question) for question in questions], strict=False))
    for old, new in pairs:
        say(old, "->", new)
    for old, new in pairs:
        if old["complete"] and new != old:
            return True, f"before the backup {old}, and after the restore {new}"
    return False, "the complete answers are the same after the restore"


run(main)
