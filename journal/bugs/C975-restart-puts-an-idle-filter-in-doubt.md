# C975: a restart puts a switch's idle filter in doubt for an hour

Found by a model testing answers. A switch with a standing telnet deny restarted in 2 s. Three minutes later `why` and `losses` were incomplete, where 1c5b57d said `no_fault`.

**Cause.** W800's rule: headers are unused only if the counter that they feed is known for all the time that is looked at.

**Not changed, because the records cannot decide.** Take two histories. In one, nobody tries the port. In the other, clients try it in just those 2 s, are denied and give up.
With whole records the first is `no_fault`, and the second names the deny, as it must for clients that gave up. With the gap, both leave the same records:

| The filter is at | The gap takes | What is left |
|---|---|---|
| The source | What was sent, and what was dropped | No other switch saw a denied packet |
| The destination | What was delivered, and what was dropped | The source's count of what it sent, which has no ports |

Counts are by interval and not cumulative, so later ones do not tell either. A restart also takes the interval that was still open, so in the script, which sends
nothing during the 2 s, the 400 packets of the second before are of unknown fate. 1c5b57d was right by luck: it read a gap as silence, which is W800.

Not chosen: excusing short gaps, restarts, or filters that have stood from the start. Each gives the second history a complete `no_fault`.

**Test.** `UnknownCountsTest.aShortGapOfAFiltersSwitchMayHoldItsOnlyUse` has both histories, at both ends, with and without the gap.

A script demanded a complete `no_fault`, which is wrong for the second history. `UnknownCountsTest.itPutsOnlyThatFiltersHeadersInDoubtAndOnlyForAnHour` replaces it:
`why` and `losses` lack just that gap, and `why` is a complete `no_fault` without the gap, for another port, and an hour later.

**Cost.** The doubt lasts until the gap is over an hour before the window. A gap in the filter's first 15 minutes counts for as long as those counts are kept.
