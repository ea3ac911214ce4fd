# N9023: IPv6 listings recorded removals that never happened

**Found by** a model that compared the adapter with Linux's source.

**How it showed.** A router had 10,000 untouched IPv6 routes, and 50 that came and went. In 30 s the adapter recorded 182 removals of untouched ones. IPv4 gave none.

**Cause.** If the table changes during a dump, `fib6_dump_table` starts over and skips by count. Nothing flags that.

**Fix.** The change that spoils a listing also makes the script list again at once. So when a listing lacks an IPv6 route of the one before, `ListingFeed` reads ahead, and puts back what any listing that began within 0.25 s has.
A connection's first listing is checked likewise. A removal that stands keeps the date of the first listing without it. The same script then recorded none, in one run.

| Not built | Why |
|---|---|
| Believe a removal at the second listing | Without churn that comes a second later. An outage of 0.9 s would vanish, and every failed link, which takes its `fe80::/64` along, would be heard a second late |
| Believe only a listing during which nothing changed | Under churn no removal would ever be recorded |
| Have the script dump twice | Every router would need a new script, and both dumps can skip |

**Cost.** An IPv6 route that is absent for under 0.25 s is not seen. A listing that lacks one is recorded up to 0.25 s later.

**What is left.** A script that is held up for over 0.25 s just after a spoilt listing, or the same route skipped in every listing of that time.

**Tests.** `ListingFeedTest.anIpv6RouteThatIsBackAtOnceWasOnlySkipped`, which failed before, and the one after it.
`soWasOneThatIsBackInALateListing` shows what is left, and is expected to fail.
