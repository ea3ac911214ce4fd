# N73: a table miss that an old controller forwards is called a loss

**Found by** a model reading the manual for wrong answers that it excuses.

**How it shows.** While a controller of OpenFlow 1.2 or older is connected, Open vSwitch sends it the packets that a table misses. If it forwards them and installs no flow, the answer still names the flow's removal for a predicted loss. With probes, which all arrive, it is incomplete.

**Cause.** A miss is taken for a drop.

**Why it stays.** OpenFlow tells one connection nothing of the others, nor of the packets that they send. Doubting every miss on a bridge that offers those versions, as bridges do by default, would make every removed route incomplete. That was not built.

**Test.** `OriginsTest.norWhereAControllerOfAnOldVersionGetsIt`, on a real switch, expected to fail.

**Since then.** See [what adapters cannot see](what-adapters-cannot-see.md), which supersedes the above.
