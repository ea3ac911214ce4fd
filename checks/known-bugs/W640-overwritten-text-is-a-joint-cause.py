#!/usr/bin/env python3
# Trigger: line 7 permits half a rack. It is edited to a deny, and then to a permit of port 22. Four minutes later a new line 8 denies that half.
# Expected (answers.md, Undo and `causes`; P21, P118): each joint cause ends the loss when it is left out of the history. Line 7's first
#   edit does not: the next edit overwrote it, so the tables at the moment are the same without it.
# Got: a complete answer names that overwritten text, as "added", for a joint cause. One node, no fault.
# --control leaves out that first edit. Run from a checkout's root. Exits 1 while the bug is there, 0 once it is gone, 2 if set-up failed.
import json
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime

SRC, DST, HALF = "10.9.1.0/24", "10.9.2.0/24", "10.9.2.128/25"
TEXTS = [("permit", HALF, 0), ("deny", DST, 0), ("permit", DST, 22)]
if "--control" in sys.argv:
    del TEXTS[1]
folder, start, lines, seqs = tempfile.mkdtemp(), int(time.time()) - 600, [], {}


def iso(t):
    return datetime.fromtimestamp(start + t, UTC).isoformat()


def fw(*arguments, text=None):
    return subprocess.run(
        ["./fabricwise", *arguments, "--cluster", folder + "/c"],
        input=text,
        capture_output=True,
        text=True,
        timeout=120,
    )


def add(t, device, op, relation, key, value, **more):
    seqs[device] = seqs.get(device, 0) + 1
    lines.append(
        {
            "device": device,
            "incarnation": 1,
            "seq": seqs[device],
            "time": iso(t),
            "op": op,
            "relation": relation,
            "key": key,
            "value": value,
        }
        | more
    )
    return f"{device}/1/{seqs[device]}"


def edit(t, number, priority, old, new):
    action, dst, port = new or old
    source = {"file": "net.conf", "line": number, "text": f"{action} {dst} port {port}"}
    line = add(
        t,
        "repo",
        "insert" if new else "delete",
        "cfg",
        {"name": f"l{number}"},
        {"action": action, "dst": dst, "port": port},
        source=source,
    )
    for op, text in ("underive", old), ("derive", new):
        if text:
            key = {
                "name": f"l{number}",
                "priority": priority,
                "src": SRC,
                "dst": text[1],
                "port": text[2],
            }
            add(t + 0.01, "tor-2", op, "acl", key, {"action": text[0]}, rule="place", causes=[line])
    return line


def main():
    add(0, "inventory", "insert", "repository", {"device": "repo"}, {}, source="inventory")
    add(0, "repo", "insert", "cfg", {"name": "banner"}, {}, source={"file": "net.conf", "line": 1})
    for rack, mine, peer, theirs in (1, SRC, "tor-2", DST), (2, DST, "tor-1", SRC):
        tor = f"tor-{rack}"
        add(
            0,
            "inventory",
            "insert",
            "rack",
            {"rack": rack, "prefix": mine},
            {"switch": tor},
            source="inventory",
        )
        add(0, tor, "insert", "attached", {"prefix": mine}, {}, source="inventory")
        add(0, tor, "insert", "link", {"peer": peer}, {}, source="inventory")
        for dst, action, via in (mine, "local", ""), (theirs, "next", peer):
            add(
                0,
                tor,
                "insert",
                "route",
                {"table": "main", "dst": dst, "name": "s"},
                {"action": action, "via": via},
                source="inventory",
            )
    edits = [edit(20 + 20 * i, 7, 130, ([None] + TEXTS)[i], text) for i, text in enumerate(TEXTS)]
    guilty = edit(300, 8, 110, None, ("deny", HALF, 0))
    lines.extend(
        {"device": device, "incarnation": 1, "time": iso(400), "op": "progress"} for device in seqs
    )
    if (
        fw("cluster", "up", "--nodes", "1").returncode
        or fw("record", "-", text="\n".join(map(json.dumps, lines))).returncode
    ):
        print("set-up failed")
        return 2
    answer = json.loads(
        fw("why", "1", "2", "--since", iso(280), "--until", iso(330), "--json").stdout
    )
    named = [cause["vertex"] for cause in answer["causes"]]
    print(
        answer["verdict"],
        "complete" if answer["complete"] else "incomplete",
        answer["relation"],
        [(c["vertex"], c.get("change"), c.get("text")) for c in answer["causes"]],
    )
    innocent = [] if "--control" in sys.argv else [edits[1]]
    if answer["complete"] and (guilty not in named or set(named) & set(innocent)):
        print(
            f"BUG: a complete answer names {named}; leaving out {innocent} changes nothing at the moment"
        )
        return 1
    print("ok: no overwritten text is blamed")
    return 0


try:
    code = main()
except Exception as error:
    print("set-up failed:", repr(error))
    code = 2
finally:
    fw("cluster", "down")
    shutil.rmtree(folder, ignore_errors=True)
sys.exit(code)
