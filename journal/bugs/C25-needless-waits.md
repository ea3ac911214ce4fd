# C25: needless waits of seconds

**Found by** models testing the core and the clients.

**How it showed.** One paused node held `record` up for 10 s, and `status` and `losses` for 5 s. Progress lines for 6,000 quiet devices took 5.8 s, and are due every 3 s.

**Cause.** A POST went to a second node only after 10 s. The list of devices waited for every node. The loader read each device's end by itself.

**Fix.** While a load is under way its node is asked twice a second whether it is well, and the load goes to the next as soon as it does not say so. The list returns once enough nodes have answered. The loader reads the ends of 128 KiB of lines together.

**Test.** `SecondOpinionTest#linesWaitOnlyAMomentForANodeThatIsPaused`. The loader's speed has no test of its own.

**Cost.** One small request for each half second that a load takes.

Hedging loads as promptly as questions would have sent each large one to all nodes, which on a slow link is what makes it fail ([C19](C19-slow-or-broken-links.md)).
