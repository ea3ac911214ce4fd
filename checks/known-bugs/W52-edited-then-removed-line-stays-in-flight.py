#!/usr/bin/env python3
"""A permit above a default deny is narrowed, and later removed. Then a discard is added. Every change lands within 10 ms, and yet
`why` stays `in_flight` for good. Release 0.1.0 was complete.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the permit is not narrowed first.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric(
    first=[
        lambda f: f.filter("default", "leaf-2", "10.0.0.0/8", priority=1),
        lambda f: f.filter("open", "leaf-2", "10.0.2.0/24", action="permit"),
    ]
)
narrow = f.filter("open", "leaf-2", "10.0.2.0/25", action="permit")
if not control:
    f.commit(100, narrow)
f.commit(200, f.gone(narrow))
f.commit(300, f.static("scrub", "leaf-1", "10.0.2.0/24"))
with Cluster() as c:
    c.record(f.lines(3000))
    why = c.why(f, 50, 2900)
finish(says(why, "cause"), "a complete cause", brief(why))
