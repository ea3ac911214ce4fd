# W1141: a deploy that brings a bug and something that the pair needs is cleared

Found by a model testing deploys. One deploy enforced blocks that were only to be audited. In another rule it mended an older bug, or added a permit.
The sound line was the single, confirmed cause. If the loss had no break, the mended version was confirmed instead.

## Cause

`Reverts` let a step stay only if later edits rested on it, or if it may have taken over a removed rule's work. So the undo took the good edit away too, lost the packets for another reason, and cleared the deploy.

## Fix

If those choices fail, each step is undone alone, and then each is kept alone. Such a cure counts only if the whole undo trades one loss for another:
undoing some input ends the loss with the deploy and not without it, or the reverse.

Letting any step stay with no such evidence was not built. A deploy that moves a deny between two of its rules would be blamed, since half of its undo leaves no deny at all.

## Tests

`LaterVersionsTest` has the three histories, which failed before, and the moved deny.
When the deny moves to another switch, the cause is right but not confirmed. It was so before the fix too, and the reason was not looked into.

## Cost and limits

A failed undo of a deploy of several steps takes up to two more replays for each step. The time was not measured.

These follow from the code, and were not tried:

- A deploy with two faulty steps and two needed ones is still cleared. So is one where no single input tells the two losses apart.
- A deploy that both moves a deny in that way and brings something that the pair needs may be blamed. It was: see [W1234](W1234-renumbering-beside-a-mend.md).
