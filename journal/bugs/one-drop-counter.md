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

**Checked** by a model that wrote none of it, on a real recorder fed through the agent: 23 written histories, and 40 random ones with 160 answers to `why`.
Every observed share without bounds in a complete random answer was within 0.01 of the packets dropped. The written ones found four second cases, all wrong on 8018822 too. W260 and W261 are fixed. The tests are in `HeadersInUseTest`.

| Id | How it showed | Cause |
|---|---|---|
| W260 | `no_fault`, after the clients gave up during a gap | Gaps were looked for in the minute after the soonest that the outage can have begun, which is time 0 if it was not followed back. Now it is where the tables first lose the headers, and the answer is incomplete |
| W261 | `no_fault`, hours after the clients gave up and the deny moved | `FirstDenied` tried only the edits of the switch that denies now. Now it follows the deny back |
| W262 | An idle quarantine is named beside a deny of a port | Their overlap is lost by both. Use is judged by class, and the search had to restore all of a class that is in use. [Fixed](undos-that-are-not-needed.md) |
| W263 | `never_worked` under a host allow-list for half a rack | Only a deny of the whole rack was taken for an allow-list's. [Fixed](losses-that-overlap.md) |
