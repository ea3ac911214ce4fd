# C905: commands preferred a large zone that was cut off

**Found by** a model testing cuts between zones.

**How it showed.** With zones of 3, 1 and 1, the two small ones went on recording and marked their answers as cut off. The commands printed the large one's stale `unknown`.

**Cause.** The mark counted nodes.

**Fix.** It follows [C760](C760-restart-while-the-largest-zone-is-down.md)'s quorum.

**Test.** `MajorityTest.twoSmallZonesStart*`.

**Cost.** As there.
