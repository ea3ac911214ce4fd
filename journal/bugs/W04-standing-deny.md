# W04: a standing partial deny swallowed later outages

**Found by** a model reviewing release 0.1.0.

**How it showed.** A permit that was removed above a default deny was a confirmed `never_worked`. With one quarantined host, a repaired outage appeared nowhere.

**Cause.** A spell was any time in which something was lost, so there was one, without end.

**Fix.** `StandingLoss` walks back from the window's end, and keeps the headers that stay lost on every path (`HeaderSet`). If it comes to a time before the window when only those were lost, they are a spell of
their own. The other loss is then described, dated and replayed without them (`Part`). The entries of one change are never split, however the window cuts their arrival.
Where both began in the window, the answer still covers all that is lost, and an outage that came and went inside it is listed (`Surges`).
So is one that a later change added and that goes on (`Growth`). Before that, it showed only as the share of a loss that had begun much earlier. `Growth` follows each leak back, also beyond the window, to
the moments at which it and the spell took more packets, and groups those by the change behind them. That covers a first fault on some paths only, and an entry that takes more once a permit goes.

**Test.** The first seven tests of `SpellsTest`. Three questions in scenarios/tricky pinned the old answer: `made-worse` named the standing line too, and both
`as-written-and-more` were `never_worked` although a deploy had widened the deny.

**Cost.** A loss that is older than the window is followed back for the lists too, which takes up to four more traces of that pair; not measured.

Splitting at every growth of the lost headers was rejected. Of two faults in one window, the causes of the second alone do not bring the pair back, which is what an answer promises and what the random histories check.
Anchoring the split at the window's start was the first design. It failed as soon as the outage itself was older than the window.

**The rest: both faults began in the window.** The answer was one loss with the first fault's beginning and the second one's share, and so read as a total outage since the quarantine.
It now has both beginnings: `loss.began`, and `loss.grew`, which is that of the last `Growth`. The command and the page say "some loss from ..., and this much from ...". Earlier spells have it too; their growth had been nowhere.

The spell is still not split, so `began` and the causes can differ with `--since`. Each of those answers is true of the loss that it states. A split would contradict the definition that three independent checkers hold answers to: the spell begins
with the first lost packet, and undoing its causes ends all of it. That was judged from their code, and not run.

`SpellsTest.anOutageHasItsOwnBeginningAlsoIfTheWindowHoldsTheQuarantines` had demanded the split. It now demands both times and the share. It and `andInASpellThatIsOver` need the new field, and so could not be run before the fix.
Answers gain an optional field. Evidence that was saved about a loss that grew is reported as differing when it is repeated.
