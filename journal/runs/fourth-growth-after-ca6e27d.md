# The fourth work after ca6e27d: half the load holds, and release 0.2.0

**Half the on-call load [holds](oncall-56ab181.md) on one machine. The whole load [does not](where-the-time-goes.md#21b97efb-full-size), on one or on five, and a quarter does not hold [from a thousand machines](a-thousand-machines.md).**

## What was done

| Part | Record | Its aim |
|---|---|---|
| Wrong answers: W3702, W4812, W5100, W5101 and W5700 | [Bugs](../bugs/README.md) | Met, but W5102 is open |
| A takeover no longer repeats its devices' history | [Storms at a fault](../decisions/storms-at-a-fault.md) | Met. It was most of the tail at the kill |
| A storm's question | [The search](../decisions/a-cheaper-search.md), [the rest](../decisions/less-work-in-a-storm.md), [cold code](../decisions/cold-code.md) | Missed: about a third less CPU, not half |
| Overload no longer feeds itself | [Backlogs](../decisions/a-backlog-waits-in-the-agent.md) | Met |
| Recording's CPU | [By cause](../decisions/recording-by-cause.md) | Missed: 0.2 cores less, not 5 |
| Ended streams leave the heap | [Ended streams](../decisions/ended-streams.md) | Met for changes. Those of counts and packets stay, so 85 restarts of a fabric fit, not 1,000 |
| The manual, from 78,000 words to 29,000 | [Its first reader](first-reader-of-the-manual.md) | Met |
| Ten private names | | Met |

## Left open

- **W5102:** a complete answer can omit a joint cause that only a late device's records lead to.
- **[T5803](../bugs/T5803-a-repair-is-taken-as-applied-too-early.md):** one answer in twelve half-load runs was graded wrong, and its cause is not proved.
- The [promise check](promise-check-21b97ef.md) was partial, and two of its checks failed. The fix of W5101 was only read by others, who found three limits in it. Nobody else tried C5802's fix, or a drain and overload on the last replication code.
- Not built: slices, one link for each agent, `QuestionReader`, `OutageTable`, incidents at scale, tenants, ranges of ports, erasing a secret, several fabrics, and the timing of every command beside the peers. Two promise checkers remain.
- Acknowledgements' p99 is 0.1 to 0.85 s at half load, against 40 ms, and the worst run's stall was not traced.
- Several changes have no gain of their own: deferring the store's work in a burst, shared syncs, cached packets for an absent neighbour, `LaggingHomes`, and most steps of the cheaper questions.
- The first reader met four misleading messages, which were not changed.

## CI

| Run | Failed | Cause |
|---|---|---|
| c12cafe | Error Prone | A test's `+=` on a volatile field |
| 55cf342 | `RealFrrTest` | T5800: its own questions took longer than the ten seconds that a line has to be saved in |
| 21b97ef | `RealFrrTest` again; `StoredDataTest`; the promise `expiry` | T5800, not yet mended there; T5801, whose cause is inferred; C5802, an old fault of the product |
| 56ab181 | Nothing | It took 908 s on 32 cores, from 1,277 |

## What was learnt

- The tail at the kill had been put down to a storm's CPU for two rounds of work. A timeline showed that it lasted 15 s where the storm lasts 2, and one bug was found within minutes.
- The purest overload was the first load from a hundred real machines. No run on one machine had shown it.
