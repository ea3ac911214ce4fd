# W8500: a link that failed behind a wide drop was left out of a complete list

**Found by** a model comparing `incidents` with `why` on random faults, within an hour of the change that caused it. A line denied 480 pairs on the spines, and a later one took the spines' links to one rack. `why` named both, and the complete list only the first.

**Cause.** [Classes](../decisions/lists-by-classes.md) rest on every hazard since the drop. A change of wiring was one only if it altered its switch's way, and the deny hid that.

**Fix.** On a switch that drops a destination's packets, the rules are run again without its denies and discards. Where the route itself is gone, the way that it last had stands for it.

The first fix made every withdrawn rack's incident `too_large` for as long as any link was down, since one hazard's destinations were taken together for both ends of the link. They are now kept by switch, and a failure splits no class until it has outlasted a transient.

**Test.** `IncidentClassesTest.soIsALinkThatGoesOnTheSwitchThatDrops`, `butOnlyOnceItHasOutlastedATransient`, and the seeded test beside them.
