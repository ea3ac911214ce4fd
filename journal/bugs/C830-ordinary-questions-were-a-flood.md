# C830: eight people's questions were refused as a flood

**Found by** a model comparing two releases under load. On four cores, at 30 questions a second, 1c5b57d failed 65 to 199 of 599. The release before answered all, within about 5 s. K25 is the same on `oncall.yaml`.

**Cause.** A credential was a flood as soon as 24 questions were at a node, or a handful were expected to take 10 s. A node that is cold, or stalls for two seconds, has both. From then on, whatever would wait 0.6 s was refused.

**The fix.** A flood is a queue that does not drain: one of its questions has really waited 6 s, among 24. An expected wait counts only among 72, since a cold node's first questions make it far too long.
That second rule still refuses ten times a node's capacity within a second. For it, the mean time of a question now starts from the first ones, and not from zero.

**Why 6 s.** The slowest answer of the earlier release took about 5 s. And at four times the capacity no reply may take 10 s, of which the question itself needs some.

| The script, once each, on four cores shared with other work | Failed, of 599 |
|---|--:|
| 1c5b57d | 71 |
| With the fix | 0 |

**Tests.** `AdmissionTest.aQueueThatDrainsInAFewSecondsIsNoFlood`, and the two after it. `aFloodsTimeInItsClientsOwnQueueCounts` had the old rule in it, and now holds its question for 7 s.

**Cost.** A flood that builds up slowly waits up to 6 s before its refusals become quick.

**What remains.** `oncall.yaml` needs an idle machine, and was not run for this entry. Where more questions come for minutes than the cores left by recording can answer, the excess is still refused.
