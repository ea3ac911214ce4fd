# N7704: `check` passed a change that moved packets onto a firewall rule

**Found by** a model that read the first fix for what it missed. It was shown on a paper fabric, and not with pings. A route pinned half a rack to a spine whose kernel had a recorded rule that drops. `check` passed.

**Cause.** Only the tables were traced, and only routers whose own settings or routes change counted as reached.

**Fix.** A new next hop for a rack counts as reached too, with its unknown lines and what `adapter kernel` lists for it (`NewHops`).

**Test.** `CheckLimitsTest.aFirewallCountsWherePacketsAreNewlySentToIt`.

**Cost.** Undraining a switch that has any such rule is exit 3.
