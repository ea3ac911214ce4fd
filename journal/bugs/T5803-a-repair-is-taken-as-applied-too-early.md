# T5803: the simulator may take a repair as applied too early

**Found by** one of three [half-load runs](../runs/oncall-56ab181.md) of 21b97efb. One complete answer of 21,708 was graded wrong: "does not say that the loss is over". The answer was not kept, so **the cause is not proved**, and a fault of the product is not excluded.

**The case.** Question load#4774, from rack 1180 to 2379 at 76.72 s, with all nodes well. A deny on tor-2379 was undone at 75.571 s, and that switch's delay is 0.39 s. So the repair arrived just before 76.0 s, which is where such a window ends.

**Likely cause.** Two readers found this apart from each other, and a third found no way for the feed to give a mark beyond an unseen record.

1. An engine sends its changes only in its turn, every 20 ms. Another engine's change for the same switch, due a little later, can be queued first.
2. `Inboxes` keeps each switch's order, so the repair then falls due later than `Worker.schedule` has said.
3. `Rollouts` catches up only to the time that was said, and `Controllers` then notes the repair as applied while it still waits.
4. A window that ends in that gap rightly has no end of the loss, and `Truths` allows no tolerance.

For a switch on another agent than the controllers', the two agents' clocks could open a like gap. That does not apply to tor-2379.

**Why it is open.** A tolerance would loosen the grading on an unproved cause. The exact fix is for `Inboxes.applyAll` to apply all whose own time is due, with what is ahead of it for that switch. It was found too late to run that under load.
A run's `--report` has each wrong answer under `misses`, so keep the report.

**Test.** None.

## Since then

The cause above was shown, and is fixed: see [W6840](W6840-a-repair-is-stamped-before-its-switch-has-it.md). That run's own answer is gone, so for it this is a match and no proof.
