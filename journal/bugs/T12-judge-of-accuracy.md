# T12: the judge of accuracy called right answers wrong

**Found by** a model measuring accuracy on unused seeds.

| Seed | The judge | Why it was wrong | Fix |
|---|---|---|---|
| 98100031 | Held the share of a deny on one port to 0.03 | A transient on that switch took the other ports, so all ports seemed to lose alike. The answer may leave a transient out, and then only counts show the share | The lower bound allows for sampling error over the whole seconds for which that loss was steady, if there are any |
| 98100022 | Wanted a bug on an agg named for a member that left a ToR | Without the bug, that removal waited behind other writes until its repair cancelled it. Such writes are put back, but only if the same step makes them with no delays. Here an earlier failure does | A write is also put back, with its repair, if an earlier step makes the same one with no delays and the rerun lacks both |

**Tests.** `HardMomentsTest` has both seeds.

**Cost.** None. Diagnosis did not change.
