# C3001: the demo's nodes stopped for half a second every 10 to 30 s

**Found by** the install check, when `/ready` said "catching up" in a healthy demo.

**Cause.** The demo ran its nodes with the serial collector and only the quick compiler. The JVM unloads compiled code with a collection, and for that collector this is a full one: 0.4 to 0.6 s, five times in a node's first minute.
Peers take a node that is silent for 0.5 s for dead, so it missed rounds and had to catch up. Polling `/ready` every 50 ms showed 3 to 7 such episodes a minute in three runs, each of 1 to 3 s.

**The wrong guesses.** The changes to `Readiness` of the same hour, and a busy disk. The probe that came just before an episode had taken as long as the pause, which pointed at the collector.

**Fix.** The demo's nodes use the default collector, as all others do. In one such run there was then no episode and no full collection, and the longest pause was 116 ms. The check is unchanged.
