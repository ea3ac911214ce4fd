# Once a line was removed, its first faulty text was left out

**Found by** a model's checker of random histories (seed 420081).

**How it showed.** A faulty line was edited into another fault, on another switch, and later removed. While the loss went on, both texts were named. Once it was over, the
edit alone was confirmed, although undoing it brings the first fault back.

**Cause.** At the loss's last moment the removal is on its way. The replay took it to have reached the first switch, where no record could show it. That passed as an undo
which only puts back what was taken, because only the keys that the replay altered were checked.

**Fix.** If all the causes are texts of the line that a repair takes back, the loss is diagnosed just before that repair, as for one cause. Otherwise, while anything is late, a replay
that leaves an entry as its undone change made it is tried by other timings too.

**Tests.** `RemovedFaultTest`. Both tests were seen to fail first.

**Cost.** Some such answers are `in_flight`. Not measured apart.
