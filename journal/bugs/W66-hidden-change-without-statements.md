# Without statements, a change that the fault hides stays `in_flight`

**Found by** a model that compared the checker of random rule programs with release 0.1.0.

**How it showed.** 69 of 2,636 answers about apps with rules were complete and right in 0.1.0, and are now `in_flight` for good. In each, a second change would have
altered an entry that the fault had already taken. The apps make no statements, so no record says when that change would have reached the switch.

**What was tried.** The checker takes every change to have arrived. So the answer was made complete, though not confirmed, where the apps make no statements and
no key on the failing branches is late.

| Option | Those 69, in the two variants that were rerun | 84 generated incidents without statements |
|---|---|---|
| Incomplete | 17 incomplete | 2 wrong answers, for another reason |
| Complete if no key is late | 1 incomplete | Not run: `SlowNetworkTest` had a flap blamed that had not arrived |
| The same, once each key's next version has been read, and never for a flap | 4 incomplete | 11 wrong answers. The 9 new ones are of seeds 82000007 and 82000081 |

**Decision.** Both were undone. A change can be on its way while every key that was looked at agrees with the rules, and the records are then those of a network at
rest. Only the time that has passed tells the two apart, and no complete answer may rest on that. The cure is to make the statements.

**Tests.** `SlowNetworkTest.aChangeThatAnotherHidesIsInFlightUntilTheAppSaysThatItHasActed`.
