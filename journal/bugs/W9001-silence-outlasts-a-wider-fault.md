# W9001: a host's silence outlasted a wider fault, or a pause

**Found by** a model stressing ca6e27d. It is the rest of [W1617](W1617-idle-deny-is-named-for-one-made-with-it.md).

**How it showed.** With counts alone, a host is denied and gets no traffic. A wider fault drops everything for 20 s, and the host comes into use meanwhile. As that ends, the host is denied
in the same instant as one that nobody sends to. The complete, confirmed answer named only the idle line. A pause in the traffic did the same as the wider fault.

**Cause.** `Suspects` ended a silence only when no entry took the headers. But a silence is evidence only while drops could have been seen, and told from others.

**Fix.** `QuietHeaders` keeps which silences reach right up to a stretch of a counter. A pause of over 5 s ends one. Drops pass one on only while all the headers that were blamed for them still feed the counter.
No step of a counter is measured across a pause either.

**Not chosen.**

- To end a silence when the headers' losing entry changes. A deny that stays in place under a wider one is cleared just as wrongly.
- To end every silence at any drop. An idle deny would come into doubt with each unrelated deny that is added beside it.

**Wrong guess.** That the silence was the only evidence. With it ended, one of the four test cases still named the idle line alone: the counter had "stepped up" across the pause.

**Test.** `IdleDenyBesideFaultsTest.aHostsSilenceDoesNotOutlastAWiderFaultOrAPause`; all four cases failed before.

**Cost.** The answers about 400 random filters are as complete as before, and none is wrong. With counts alone, an idle deny comes back into doubt when a deny beside it that had drops is lifted or narrowed while drops go on, or when the drops begin just after a pause.
In the finder's script the answer is incomplete, and names the wider fault, the last loss that the counts prove. It does not name the two denies, of which one must be in use.
