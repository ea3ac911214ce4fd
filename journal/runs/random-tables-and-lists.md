# Random tables and lists, after the fixes to finding the loss

The checkers share no code with the product, and ran against a one-node cluster. A model ran them.

| Check | Seeds | Asked | Right and complete | Incomplete | Wrong |
|---|---|--:|--:|--:|--:|
| Random flow tables, before these fixes | 2,000 from 410000 | 11,898 | 11,898 | 0 | 0 |
| The same, after them | 2,000 from 440000 | 12,007 | 12,007 | 0 | 0 |
| Random histories, plain, late, undeclared and skew, before [W73](../bugs/W73-link-ends-come-back-in-turn.md) | 100 from 420000 | 2,448 | 2,428 | 16 | 4 |

Of the last four, one was W73. The other three are seed 420081 in three variants, and are about causes: a guilty line is edited and stays guilty, and undoing the edit leaves an eighth lost.

**The checker of flow tables was corrected first.** Its walk let a packet enter a port that is down, if the sender's end was up. A second model read the correction and agrees with it: a shut port receives
nothing, which is [N10](../bugs/N10-receiving-end.md). The correction changes only those two tests of the far end. Uncorrected, the checker calls right answers wrong.

**Lists.** Over 150 histories from seed 450000 in eleven variants, `losses` and 538 calls of `impact` agreed with 2,700 answers of `why` wherever both were complete. Of 2,547 questions that were asked again from another
start, 35 differed, each in the loss's beginning. That is the sign of [W04](../bugs/W04-standing-deny.md)'s rest, though they were not read one by one. None differed in place or symptom alone; before [W64](../bugs/W64-place-depends-on-since.md), 6 of 1,935 did.

**The written cases.** All twelve feeds gave their expected results, as did the slow roll-out at 300 moments, and five of the six scenarios of diagnosis. Lists before recording began, of a mistyped table
and of an unknown line were incomplete. Not checked again: the busy day, whose run did not end within 200 s on busy cores; the 45-minute post-mortem; the generated seeds; repeats after expiry; paging; and the rows about the page.

**Caveats that stay** in [diagnosis.md](../../docs/concepts.md#what-it-does-not-support) and can make a complete answer wrong. Neither was attempted. Another pair's silent loss can add a switch to `at`, since switches count by bucket.
And a dead member's loss that ends within 5 s is taken for a transient while the controller's records are missing.
