# Edits that led back to a faulty text were blamed

**Found by** a model that followed up seed 191 of the checker of random rule programs (`keep`).

**How it showed.** A faulty line was edited twice more and then given its faulty text again. All four edits were named, although the docs say that
a reverted edit is never a cause.

**Cause.** Edits cancelled out only if there were exactly three of that line.

**Fix.** Any run of edits that leads back to a text cancels out.

**Tests.** `CauseSearchTest.anyEditsThatLeadBackToAFaultyTextCancelOut`, seen to fail first.

**Cost.** None.

Seed 191 itself was the checker's mistake. It undid the first edit by leaving out its record, which kept the revert. A line is undone by
giving it its previous content, and that does end the loss.
