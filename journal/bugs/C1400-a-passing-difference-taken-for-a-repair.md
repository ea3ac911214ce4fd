# C1400: after two links were repaired, the answer stayed `in_flight` for good

**Found by** CI, at 183c517, in `RealFrrTest`. 8d13d32 gives the same answer from the same records.

**How it showed.** Two links failed, and together cut a pair off. Both were named while the loss lasted. After the repair one was named, the other was only `possible`, and `spine-2` was `in_flight`.
A model repeated it on real routers, once in about 30 repairs, with six fabrics on ten cores and single daemons paused for up to 0.9 s.

**Cause.** The last moment of such a loss shows only sessions that are slow to come back. So `BeforeRepairs` goes back to before the first candidate was taken back ([W91](W91-joint-repairs-name-one-cause.md)).

1. On a busy machine the adapter hears a route go more than half a second before it can infer the failed link. It records a difference, and removes it once the link explains it.
2. That removal counted as a repair. So the search went back to the loss's first second, where nothing was settled, and gave up.
3. It then took the moment before the last repair, when the first was still on its way.

**Fix.**
- The end of an entry that nobody made is no repair if the loss outlasted it by more than a transient.
- If going back by every candidate ends at a moment that does not account for the last, the search goes back by the causes' own repairs. That covers a harmless line that is taken back as a loss begins.

Random timings showed two more forms: [W1401](W1401-one-of-two-failed-links-is-named.md) and [C1402](C1402-slow-session-stays-in-flight.md).

**Tests.** `JointRepairsTest.aDifferenceThatCameAndWentAsTheLinksFailedIsNoRepair` failed before. With all three fixes, 1,200 of 1,200 random histories are right.
On 90 generated incidents of five kinds, `sim generate` prints the same before and after.
When `RealFrrTest` or `RealFlapTest` fails, it now lists its last questions and the deciding records, and keeps an export.

**Cost.** One to three more searches for an ended loss whose last moment is `in_flight`, or was moved by its repair. No moment is searched twice.
The history from real routers takes three searches where it took five, and half the CPU.

**Wrong guesses.** That the doubt was about the loss's beginning, since CI's answer showed a route gone before its link's record. That only marked the difference.
That the adapter should wait longer: any wait can be outlasted.
