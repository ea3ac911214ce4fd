# N9023: IPv6 listings recorded removals that never happened

**Found by** a model that compared the adapter with Linux's source.

**How it showed.** A router had 10,000 untouched IPv6 routes, and 50 that came and went. In 30 s the adapter recorded 182 removals of untouched ones. IPv4 gave none.

**Cause.** If the table changes during a dump, `fib6_dump_table` starts over and skips by count. Nothing in the dump flags that.

**First fix.** The change that spoils a listing also makes the script list again at once. So `ListingFeed` put back what any listing of the next 0.25 s had. That failed if the script was held up for longer, and it hid every real absence of under 0.25 s. Earlier scripts still get this.

**Fix.** Only a removal can make a dump skip, and the kernel counts those, in the last field of `/proc/net/rt6_stats`. The script now sends that count before and after each listing.
If it stood still, the listing is believed at once. If it rose, a missing route is put back when a later listing has it. The adapter looks as far as the first listing that no removal met, or at twelve, or for 2 s. If none follows at all, that is a gap.

This was run on a real kernel for 25 s each: 3,000 untouched routes, 49 that come and go as fast as `ip -batch` can, and a script that is stopped for 0.4 s of every 0.55.

| | Listings that lacked an untouched route |
|---|---|
| The first fix | 26 of 140, and 44 of 142 |
| The count, with the next listing and 0.25 s from there | 9 of 129. The dump's pieces end at the same places, so the same route is skipped again |
| **The count, with up to twelve listings** | 0 of 138, and 0 of 125 |

My first churn added 50 routes and then removed them, and spoilt nothing: a dump skips only if an addition and a removal fall between two of its pieces.

| Not built | Why |
|---|---|
| Believe a removal at the second listing | Without churn that comes a second later. An outage of 0.9 s would vanish, and every failed link, which takes its `fe80::/64` along, would be heard a second late |
| Believe only a listing during which nothing changed | Under churn no removal would ever be recorded |
| Have the script dump twice | Both dumps can skip |

**Cost.** Routers need the new script, which needs the new adapter. While IPv6 routes go without a pause, a removal is recorded up to twelve listings later, with its own date, and a shorter absence is not seen. A route that thirteen listings in a row all skip would still be taken for gone.

**Tests.** `ListingFeedTest.soWasOneThatIsBackInALateListing`, which failed before, and those around it.
