# Blaming by what each record had seen

## The problem

0.1.0 replayed the whole control plane as of one instant, and gave an app one second to catch up. After that, any key
that disagreed with its rules was a bug. With a repair that took 20 s to arrive, the line was back in the config and the route
still missing, so the last deploy was blamed, completely and for good. Inside the second it was worse: undoing the line changed
nothing, since it had already been undone, and the loss was `unexplained`.

The generator had no delays, so 1,998 of 2,000 said nothing about this. The first sweep with delays and 20 moments for each
incident is the measure below.

## Options

| Option | Outcome |
|---|---|
| A longer allowance | Not built. Any figure is wrong for some network, and a real omission is then unexplained for as long |
| Rewind everything to before the repair, as 0.1.0 did | Kept only as a special case, below. With a minute's delay other changes arrive in between, and the rewound causes are not the window's |
| One cut for each device | Not built. Rewinding `config` past a repair that one slow app has not read also drops a later fault that a fast app has applied |
| A global set of changes that are left out | Not built. A change that has reached half of the switches is both left out and a cause, so each replay needs its own baseline, and there are 2^n |
| Joins over validity intervals, with three truth values | Not built. It is the cleanest, but needs a second evaluator for aggregates, recursion and rival rows |
| For each key, the inputs that its record had seen | Chosen |

A key's *view* gives a time for each channel: one relation of one device, as one app hears it. Citations and the statements of
what was sent and applied bound it from below, and the trigger of the key's next version from above. Any view between the bounds under
which the rules give the recorded tuple may be the true one. None at all is a bug. The key is then replayed from the same world
at those times, which recurses up the apps.

Several views can fit when one change hides another. The search takes the latest, and then checks the deciding replays under the
earliest. If they end differently the answer is `in_flight`. A replay that only puts back what a record shows was taken needs no check,
which is why apps without statements still get complete answers to ordinary faults.

Following differences bottom-up is much cheaper than evaluating each lookup top-down, but sees only the present inputs. So the search
starts that way, and changes over only when a late key on the failing branch matters, or the check fails.

## Results

`sim generate`, 20 moments, live and afterwards. These seeds were used in development; [accuracy](../../docs/accuracy.md) has fresh ones.

| Build | Incidents | Answers | Wrong causes or verdict | Complete afterwards |
|---|--:|--:|--:|--:|
| Views, under the old finding of loss | 90 | 3,600 | 132 | 92.8% |
| With the rebuilt finding of loss | 90 | 3,600 | 31 | 91.1% |
| The same build and a few fixes, on other seeds | 240 | 9,600 | 185 | 97.0% |

The last row is the honest one: the first 90 seeds had flattered it.

## Wrong guesses

- **That the first disagreement bounds a view.** One step is several records, microseconds apart, so the rules flip for an instant on
  states that no app ever saw, and a real controller coalesces too. Only the next version's trigger is a sound upper bound.
- **That a channel is a device.** A port goes down at once and overtakes a shutdown that was made earlier on the same device, so citing
  the failure did not show that the shutdown had arrived. Channels are now relations.
- **That bounds compose.** A statement through T is itself recorded after T, so the world at T did not yet hold it, and every hop
  of one app fell back by a statement. An app's own tuples are now covered through the statement's stamp. Between apps it still takes
  one round of statements for each hop.
- **That the strict last moment is always best.** It usually lies in the middle of a repair. A drain and a cut link are joint causes
  until the link's repair begins; microseconds later no record shows whether the drained path's next hops, which never existed, would still be
  there. So where a repair is visibly on its way, nothing else has touched the paths, the symptom is the same and one undo is enough, the
  loss is diagnosed just before the repair was made. Without the last two conditions, seeds 21 and 25 were wrong.
- **That a revived switch holds what the rules say now.** It stated nothing while dead, so a deny that had reached no switch was
  blamed beside its death. The slowest living switch on the paths now speaks for it. That is a stand-in, and not a proof.
- **That order on one key would do for statements.** A later record on the same switch suggests that earlier inputs have arrived,
  but staged rollouts are overtaken by design. It was not used, at the price of `in_flight` for hidden changes without statements.

## What is left

- A full table's verdict depends on the order in which routes and next hops arrived, and in a replay that order is unknown. On 40 such
  incidents, flagging every move that the record does not share took the wrong answers from 23 of 1,600 to 11, and those complete
  afterwards from 98.6% to 96.5%.
- A window that ends between a failure and its rerouting. A dead member loses packets in every replay, so the causes are sought again
  once routing has had its time. If another change gets in first, a joint cause can be missed.
- Reads are still batched by abandoning work and running it again, in `BatchedReads` alone. Reading directly would take hundreds of round
  trips until each node holds a copy of the control plane.

## Changes that are on their way

As of f3c83a8.

Each entry is replayed from the inputs that its record had seen.

- A fault that has been taken back stays the cause until the repair reaches the switches. If nothing else has touched the
  paths since, and no other undo now ends the loss, the answer shows them as they were just before the repair was made. Joint causes that were repaired together are all named.
  So they are if a repair moved the loss before it ended it, as when a leaf has its route back before the spine.
- If a repair deletes the faulty entry and adds it again, the answer is about the time before the deletion, also if that has no origin. A loss that outlasts such a deletion, and has no other cause, is incomplete (`unrecorded`).
- Routers and switches that an adapter watches are heard in any order. So a loss that stayed the same until its repair came has the causes from just before that.
- While such a router holds what a saved repair takes away, or its route is [`unsettled`](../../docs/adapters.md), only single undos are tried. If none ends the loss, the answer is `in_flight`.
- An entry that outlives a rollback is put down to the version that made it.
- A change that has not reached a switch is no cause of loss there.
- An entry that is missing or stale is a bug only if the app has [stated](../../docs/model.md#sent-and-applied) that it sent everything that follows
  from the input, and the switch that it applied it. Until then a new version may be late or may never send it, and the answer is `in_flight`.
- Without statements, so it is if a late entry waits for the return of a link or switch whose failure is not among the causes.
- So it is if the window ends between a failure and its rerouting and the causes then differ, or if an entry may follow from several versions of an input with one stamp.
  Rerouting gets 5 s for that. If it is later, undoing a route that is pinned to the dead link would still lose packets, so the pin is a cause only from the rerouting on.
