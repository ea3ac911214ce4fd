# W6900: the page was green for traffic that a rule sent elsewhere

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** "No fault", in green.

**Cause.** The page did not read `context.rewritten` for its headline. The first fix, for W6600, covered only a rewrite of all the packets.

**Fix.** Any rewrite makes the verdict amber, and the headline says whether it takes all of the packets or some.

**Test.** `limits.spec.ts`, under this id. `faithful.spec.ts` has the rewrite of all.

**Cost.** None.
