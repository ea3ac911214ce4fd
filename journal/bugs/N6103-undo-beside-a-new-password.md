# N6103: a confirmed undo restored nothing

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. One commit shut some sessions and gave them a wrong password. The shutdown's undo was confirmed.

**Cause.** Replay cannot see an unknown line, and doubted only the line that it undid.

**Fix.** No undo of an open loss is confirmed while an unknown line on the pair's routers differs from when the pair worked (`CaveatRecords.differingSince`). Doing that for every app changed the pinned costs, so it needs `unseen` on the controller.

**Test.** `BeyondTheRulesTest`.

**Cost.** A harmless unknown line in the same commit makes the answer incomplete.
