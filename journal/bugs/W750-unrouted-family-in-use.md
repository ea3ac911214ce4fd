# W750: an unrouted family that hosts use was "unused"

**Found by** a model testing answers and lists.

**How it showed.** 11,200 IPv6 packets were dropped for want of a route. They were unexplained loss, beside IPv6 as unused.

**Cause.** `PairPaths` set the family aside by the tables alone.

**Fix.** `Scope` keeps it if the counts show drops that are its own.

**Test.** `HarmlessLossTest.aFamilyThatWasNeverRoutedIsNotUnusedOnceHostsSendIt`.

**Cost.** A pair with an unrouted family reads its counts twice, and `trace` reads them once.
