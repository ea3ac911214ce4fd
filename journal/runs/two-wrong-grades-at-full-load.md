# Two answers that were graded wrong at full load

Both runs were heavily overloaded. In both the answer follows from the records, and the simulator's truth assumed a schedule that it had not kept.

## `single`, where the truth was a pin and a cut together

At cc85c469 the simulator's changes were 90 s behind. Ten seconds after a link failed under a pinned route, `why` named only the failure, complete and confirmed.

A cause is a change whose undo ends the loss [at the moment](../../docs/answers.md). So the test is the same fabric without the pin. In virtual time, with the window ending 10 s after the cut:

| Routing leaves the link after | Without the pin | With it |
|---|---|---|
| 3 s | A transient | `joint` |
| 6.1 or 9.1 s | An outage that is over | `joint` |
| 10.3, 12 or 27 s | Still loses 45% | `single`, complete and confirmed |

The answer turns exactly where the other fabric's loss does. It stays the same when it is asked again after the rerouting, and a window that ends after the rerouting gives `joint`.

**It need not be `in_flight`.** A guess is for a write that only the undo would bring about. The dead member's removal comes with or without the pin, and the switch's records show that it had not come.
One sentence in docs/causes.md read as if any window between a failure and its rerouting were `in_flight`. The code gives rerouting 5 s, and the page now says so.
`VirtualRunTest.aPinIsACauseOnlyOnceRoutingHasLeftTheDeadLink` holds the rule. The run's own records are gone, so how late its routing was is inferred.

The answer does not mention the pin, though that will keep the loss going once routing has acted. That would be worth a line of context.

## `unexplained`, where the truth was a deny

At 41cd15d6 the simulator ran on six machines, up to 60 s behind. This is an argument from the saved answers and the code, with no reproduction.

- The deny's entry is dated 38.544. The ten windows end between 38.007 and 38.516, and all have the same 19 drops by a filter in second 37. Windows that end at 37.000 have none.
- The same answer came a minute later, so no record was late.
- `Switch` records an entry before it puts it into its table, under one lock. So the entry was not dated after it took effect.
- `Sender.carry` takes a train from another share through the tables of the present, and counts it in the second of its sending. That is the only way left for a drop to precede its entry.

The records say that a switch dropped packets half a second before it had a reason to, and `unexplained` reports that. The simulator now reports its longest crossing. It can still make such records.
