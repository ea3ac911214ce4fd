#!/usr/bin/env python3
"""A deny is added, and later widened. The controller cites its inputs by key. Every change lands within 10 ms, and yet `why` stays
`in_flight` for good. Release 0.1.0 was complete.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the controller cites by id.
"""

from fabric import *

f = Fabric(by_key="--control" not in sys.argv)
f.commit(100, f.filter("block", "leaf-1", "10.0.2.0/24"))
f.commit(200, f.filter("block", "leaf-1", "10.0.0.0/16"))
with Cluster() as c:
    c.record(f.lines(3000))
    why = c.why(f, 50, 2900)
finish(says(why, "cause", ["net.conf:4"]), "complete cause ['net.conf:4']", brief(why))
