# W1503: an unused port's deny hid a discard that was put back

**Found by** a model testing answers with random filters. 8d13d32 has it too.

**How it showed.** A discard of half a rack was there from the start, was lifted, and was put back behind a blackhole. Beside any idle deny, only the blackhole was named. Its undo restored half.

**Cause.** The idle port of that half was first lost at the discard. That made the discard harmless, and a replay may lose anything at a harmless route.

**Fix.** A route that blocked addresses from the start is routine only until they are reached: it is not harmless if it once shut a class that worked and is now a fault.

**Test.** `IdleDenyBesideFaultsTest.itDoesNotExcuseADiscardThatIsPutBack` failed before, in four cases. The finder's script passes.

**Cost.** None seen.

**Left.** The test records the blackhole's dropped packets. Without them it named the blackhole alone, by reading for [W1617](W1617-idle-deny-is-named-for-one-made-with-it.md)'s reason. That was not run again after its fix.
