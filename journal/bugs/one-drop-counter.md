# One drop counter, divided by statistics: W184, W189, W190, W192, W193

**Found by** models testing the fixes to filters.

**Rule.** A drop is given to a loss only where the records show it, and elsewhere there are bounds. Only what was counted is `observed`.
[The design](../decisions/whose-drops.md) has the options.

| Id | How it showed | Cause | Test |
|---|---|---|---|
| W184 | A harmless default deny was confirmed beside a quarantine, and its impact had the quarantine's drops | Whether an entry was "narrow" decided if its drops were questioned. After the rewrite it came back another way: a class in use was taken to be in use on each of its ports | `MixedFiltersTest.aHarmlessDefaultDenyGetsNoneOfAQuarantinesDrops` |
| W189 | A deny read `no_fault` once its clients had given up | The window was the sample, and enough silence in it stopped the look back | `OwnDropsTest.aDenyIsStillNamedDaysAfterItsClientsGaveUp`, `RandomTrafficTest` |
| W190 | A line on one spine had the drops of a line on the other | A cause of the spell was given all its leaks, unless it was a narrow filter | `OwnDropsTest.twoLinesOnTwoPathsEachHaveTheirOwnDrops` |
| W192 | An observed share of 0.4% where 58% was dropped | Counts gave the share only if it depended on the port | `OwnDropsTest.anObservedShareOfOneHostIsTheCountedOne`, `soIsThatOfOnePath` |
| W193 | `--port 22` observed port 23's drops | Any drop on the counter was evidence | `OwnDropsTest.aQuestionAboutOnePortDoesNotObserveAnothersDrops` |

**Cost.** A question about a shared counter reads packets. Where those are gone, an impact that used to claim the whole counter is now incomplete, with bounds.
