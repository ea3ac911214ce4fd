# K13: `began` and `causes` depend on whether the window holds an older outage's beginning

**Found by** a model reading the journal.

**How it showed.** Port 80 is denied at second 30, and everything at 60. From second 5 the answer names both, with `began` 30. From 35 it names the second, with `began` 60, and lists the first as earlier.

**Cause.** `Choice` joins the outages that began in the window, and sets apart those that were there already.

**Fix.** Not fixed. Each answer is true of the outages that it is about, but the window chooses those.

**Test.** `NeutralChangesTest.alsoIfTheWindowLeavesOutTheBeginningOfAnOlderOutage` is expected to fail.

**Cost.** None.

**What failed.** Both rules that ignore the window were tried, on 380 tests of outages.

| Rule | Further tests that fail | Why |
|---|--:|---|
| Always set the older apart | 10 | Of two permits that were removed seconds apart, only the last is named |
| Join them, unless the older never worked | 18 | A quarantine from long ago lends its `began` and trigger to every later outage |

A third rule was tried on 598 tests: set the older apart if it began over 15 minutes before the newer, as the default window would have at that moment.
K13's three tests passed, and 20 others failed. An older loss lent its trigger to a newer one (`TriggerTest`), a quarantine joined a later outage (`SpellsTest`),
and the answer for seed 9910946 of the random filters turned wrong. It was undone.

Not built: always setting the older apart, with a new field for the causes of each outage in `earlier`. A program that reads only `causes` would lose one that it gets today.

**No rule can keep the documented answers.** "A blackhole behind an old deny" in docs/diagnosis.md gives one history two answers, by the window, and released programs may rely on both.
`OutagesTest.aBlackholeBehindAnOldDenyIsTotalWithIt` asserts the later window's, and `MixedFiltersTest.aNewPermitAndABlackholeHideNoRemoval` the earlier one's for a like history. The faults are 20 s apart
in the first and 50 s in the second, so no threshold passes both either. Ending K13 means withdrawing one of those answers.
`SlidingWindowTest.eachOutageKeepsItsBeginningInBothWindows` shows what does hold.

**A limit, and no wrong answer.** That test still passes: each `began` is that of the answer's `loss.headers`, as P123 says, and the outage that a window sets apart is in `earlier`. P20 is about one window.
So it has moved from the README to docs/limits.md. The three tests that ask for one answer to two questions stay, as expected failures.
