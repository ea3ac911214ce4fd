# W170: a host's permit on one of two allow-lists made a healthy pair broken

**Found by** a model, with random histories of filters and a brute-force truth.

**How it showed.** No packet was dropped, and the answer named the new permit and the other leaf's default deny.

**Cause.** That deny now met one address in 256, and needed that many times more packets to prove unused.

**Fix.** An entry for the whole rack is judged as if all packets were for the addresses that reach it.

**Tests.** `MixedFiltersTest.aHostsPermitOnOneOfTwoListsIsHarmless`, seen to fail without the fix.

**Cost.** None measured.
