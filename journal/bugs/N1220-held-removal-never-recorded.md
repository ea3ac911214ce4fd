# N1220: a held removal of a flow was never recorded

**Found by** a model testing the clients and connectors.

**How it showed.** An edited flow was deleted, and added 0.8 s later. A ping was lost in between, and `trace` delivered.

**Cause.** A removal waits up to a second for its origin. It is dropped if the key comes back, and otherwise dated when the wait ends.

**Tried and undone.** The removal kept its place and time, and later records waited behind it. A port's change ended the wait. Any other record that went past it left a gap.
The script passed, but ordinary delete-then-add deploys got worse:

| Bug | What happened | With the attempt | 8d13d32 |
|---|---|---|---|
| [W1352](W1352-repair-by-delete-and-add.md) | A repair whose two commands were 50 ms apart hid the cause | 6 of 6 | 0 of 4 |
| [N1350](N1350-plain-deploy-left-a-gap.md) | A faulty deploy left a gap, and no line was named | 3 of 8 | 0 of 8 |
| [N1351](N1351-unrelated-port-in-a-deploy.md) | An unrelated port went down, and no line was named | 2 of 2 | 0 of 2 |

Another attempt needs W1352 fixed first, and must let the records of ports and table misses wait too.

**Rejected.** Recording it at once without an origin. The loss in every delete-then-add deploy would then begin with an unrecorded change.

**Test.** It is open. Its script is in checks/known-bugs.
