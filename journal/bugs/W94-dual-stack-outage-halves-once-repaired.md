# W94: once repaired, a total outage of a rack with two prefixes was half

**Found by** a model testing the answers.

**How it showed.** One commit denied a rack's IPv4 and IPv6 prefixes, and another took both lines back. The answer afterwards was half of the packets, by one line.

**Cause.** `Spell.ending` looked for the repair's first effect only on the pair of prefixes that was mended last.

**Fix.** It looks on every pair that still lost packets when the repair was made.

**Tests.** `SpellsTest.aRepairOfBothFamiliesLeavesTheOutageWhole`, seen to fail without the fix.

**Cost.** None.
