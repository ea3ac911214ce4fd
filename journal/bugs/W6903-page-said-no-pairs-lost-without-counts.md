# W6903: the impact and the post-mortem said "0 rack pairs lost packets" where nothing was counted

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** On a fabric without counts, beside a pair that the tables cut off.

**Cause.** The page printed the sums.

**Fix.** Where no packet was counted, the headline says so, and the row has "not counted". A post-mortem shares that code.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None.
