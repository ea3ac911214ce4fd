#!/usr/bin/env python3
"""A switch that never says `restated` restarts twice: the first new incarnation dies after one record. While the second is still
restating, a deny that has stood all along is taken to be gone, and `why` is a complete `no_fault`.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control it restarts once.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric()
f.commit(60, f.filter("block", "leaf-1", "10.0.2.0/24"))
lines = f.lines(600)
*held, mark = [line for line in lines if line["device"] == "leaf-1"]
lines.remove(mark)
restarts = [(210, held)] if control else [(200, held[:1]), (210, held)]
for before, (began, restated) in enumerate(restarts, 1):
    lines.append(dict(mark, incarnation=before, time=f.at(began - 1e-6)))
    lines += [
        dict(
            line,
            incarnation=before + 1,
            seq=seq,
            time=f.at(began + (10 if line["relation"] == "acl" else 0)),
        )
        for seq, line in enumerate(restated, 1)
    ]
lines.append(dict(mark, incarnation=len(restarts) + 1))
with Cluster() as c:
    c.record(lines)
    why = c.why(f, 212, 218)
finish(incomplete(why) or says(why, "cause"), "the deny, or an incomplete answer", brief(why))
