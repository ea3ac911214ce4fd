#!/usr/bin/env python3
# Trigger: version 1.1 breaks the rule that it declares: it installs a deny for a block that is only to be audited. Version 1.2 keeps that
#   bug and renumbers every ACL, which it declares. Each entry cites its deploy as the trigger. In the control 1.2 renumbers nothing.
# Expected: version 1.1 and not 1.2, or an incomplete answer (P21, P130; integration.md: "One that renumbers every ACL ... is not" blamed).
# Got: a complete answer that names 1.2, deployed ten seconds after the loss began, and not 1.1.
from rules_lib import *

w = World().begin()
line = w.block(10, 1, "audit")
line = next(handle for handle, made in w.ids.items() if made == line)


def entry(op, priority):
    deploy, rule = (
        w.live["fabric", relation, json.dumps(key)][2]
        for relation, key in (("deploy", {"app": "fabric"}), ("rule", {"name": "deny"}))
    )
    key = {"name": "b10", "priority": priority, "src": "0.0.0.0/0", "dst": w.prefix(1), "port": 0}
    w.write(
        op,
        "leaf-0",
        "acl",
        key,
        {"action": "deny"},
        rule="deny",
        causes=[deploy, line, rule] if op == "derive" else [deploy, rule],
    )


w.deploy("1.1", commit=False)
entry("derive", 100)
w.commit()
w.deploy("1.2", commit=False, deny=RULES["deny"].replace("100", "100" if CONTROL else "200"))
if not CONTROL:
    entry("derive", 200)
    entry("underive", 100)
w.commit()
answer = w.record().why()
right = not answer["complete"] or [
    each["version"] for each in answer["causes"] if each["kind"] == "controller"
] == ["1.1"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the bug came with 1.1; why: {brief(answer)}",
)
