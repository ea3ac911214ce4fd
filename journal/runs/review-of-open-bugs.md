# Review of the open bugs that were said to have no fix

A model that wrote none of the code or the arguments reviewed them at 283317c4, by reading. It built and ran nothing, so every fix below was untried then. [Many have been tried since](third-fixes-after-1c5b57d.md).
A fix may cost availability, or change a format or protocol. "In part" means that the argument holds for a smaller case than it claims.

Of the 24, 15 have a fix left, 5 have one in part, and 4 are agreed. The smallest changes are those for W926, K14 and K5.

## Lost records

| Bug | Verdict | Why, or what to try | Cost, and what remains |
|---|---|---|---|
| L23 | Fix left | The proof leaves out the folder in which `init` and `node add` ran, and that differs in the two histories. Let founding take a grant from that folder, bound to fresh nonces of the empty disks. The folder notes the grant, and refuses a second, or any once it has a later map. Repeating the installation then fails safely | A step in each new installation. The bug remains only if that folder goes back too |
| L30 | Fix left | "No single failure would be survived" assumes that two votes acknowledge at once. Use leases: a write needs all three votes, unless both voters have withheld the third node's lease for T, say 0.5 s. A node whose leases from both peers lapsed needs both before it votes or says where a stream ends. In the rollback c's lapsed, so it waits for b. If b merely dies, c still has a's, and goes on | Writes wait up to T for the slowest replica. The harmless twin, which has two faults, waits for b. A c that was frozen with its clocks misses the lapse |
| K1 | In part | Let a progress line name its seq. Apply the existing refusal of bare lines also after all of a shard's holders have booted, and to a stream with no record. It is not "for good": it ends with the next record or named seq. A sole writer then finds the hole | Writers that send only bare lines must change. With two writers and every disk rolled back, agreed. There the entry's last sentence is false: repeating record 1 still passes over the other's record 2, as in L986 |
| L1100 | Fix left | Stopping agents is not the only cure. After such a boot, refuse the old claim and send the agent on to an incarnation numbered by the clock, as is done for new claims. It restates and goes on. Its unacknowledged tail waits in the spool for b, and the old incarnation gets no further mark | One restatement and a stated gap for each device |
| K3 | Fix left | A restored cluster refuses a backup or export to any command that does not declare that it keeps the gaps. That this refuses 1c5b57d's too is only a cost in availability | The command must be upgraded (P159). Agreed for what old nodes serve |
| K4 | In part | A cut-off node can know: it already sets `fabricwise-cut-off`. From its start, and while cut off, let it call records older than `changes.age` incomplete until a quorum has given it the floor. A sweep waits out that detection before it removes anything | A lone node names no old line. Agreed for budgets, which P69 allows, and for freed gaps, which lie below the floor and read as `expired` |
| K12 | In part | The objection to the boot-time clock is a double step. So never step by it: when it or the hardware clock runs ahead of the monotonic one, only open a gap until cluster time is right. `noFaultOfTheRecordersMakesAGap` steps only the wall clock, so both tests can pass | Agreed where every clock of the machine stands still and no outside one is asked |
| W926 | Fix left | The entry's own second option is right, and was passed over for its cost. Delete the limit `RETURN_MICROS` in `Origin`, so that the gap lasts until the device begins. An operator's statement that all devices are back may end it sooner | Until that statement, a new switch makes lists since the restore incomplete |

## Wrong or incomplete answers

| Bug | Verdict | Why, or what to try | Cost, and what remains |
|---|---|---|---|
| K5 | Fix left | A writer is not the only other input: there is the asker. Let commands and the page send their time. A node that is over 3 s behind it refuses that question, or calls the answer incomplete, so nobody holds up another's. For nodes without a zone, put the boot id in pings, and let `ClockCheck.witnesses` treat equal ids as one zone | An asker with a fast clock is refused. One that sends no time, or froze too, is not helped |
| K11 | In part | Put off new `attachment` tuples while a member is that old. Let today's commands pass over such a node, or call its answer incomplete | Those tuples wait for the upgrade. Agreed for an older tuple and a client that asks the old node itself |
| K56 | Fix left | The fix that was undone worked. Four incomplete answers are its price, since the entry shows that their counts have a twin. Less evidence should never make an answer wrong, so `anOutageThatIsOverIsNoEvidenceForAnIdleQuarantine` points to a second bug. Trace that, and apply the fix again | More incomplete answers once packets have expired |
| K13 | Fix left | The obstacle is a documented example that itself breaks P123. Withdraw it. Always set the older outage apart, and give each open entry of `earlier` its own causes, so that both removed permits are still named. Replace the 10 tests with ones that demand both | A new field, and some answers change |
| K9 | Fix left | There is a third course beside naming 1.1 and omitting it. Where the chain passes through an app without rules that was deployed in recorded time, put the deploy in `possible`, and name the app as `unrecorded`. That is true in both histories | Many answers about such apps turn incomplete. P130 allows today's answer, but P21 does not |
| K14 | In part | `CauseSearch.smallest` gives up in silence at `MAX_SECOND_LOOKS`. If smaller sets are still open then, make the answer `too_large`. Agreed for `impact`: P53 ties it to `why`, so the expected failure asks for more than is promised | A few incomplete answers. Sets that `isWorthExtending` prunes need the same care |
| K16 | Agree | The smallest set differs in two histories with the same records | The reason should become `unrecorded`, since `in_flight` tells the user to ask again |
| C975 | Agree | The only evidence was lost with the switch, and P126 demands that a deny be named if its clients gave up | The script demands an unsound answer, and should be replaced |

## Secrets

| Bug | Verdict | Why, or what to try | Cost, and what remains |
|---|---|---|---|
| K20 | Fix left | "Any rule keeps both or masks both" is true, and P161 says which: mask both. By default, fingerprint every name that the operator has not listed. A controller cites a listed name, or the same fingerprint | Keys change once, and answers are harder to read until names are listed |
| K23 | Fix left | The entry names a sound fix, and sets it aside only as a feature. Replicate a list of ids to erase, as revocations are. Reads withhold their text at once, and a sweep removes it, so citations say `expired` | An exception to P1 that an operator orders. Copies already made keep the secret |

## Refusals and waits

| Bug | Verdict | Why, or what to try | Cost, and what remains |
|---|---|---|---|
| C927 | Fix left | The bytes cannot say that they are an export, but their owner can. Give `record` an option that lifts `Succession`'s second rule for a device that the cluster did not have. Replicas already hold and copy such histories of 0.1.0. The refusal names the option | A flag in the request. The overlap reads as it does after a restore |
| C13 | Fix left | Once a and b differ, the wait is right. But that state can be avoided, and the entry lists how: a claim that is bound to a connection, or one round only on all three votes. Speed is no ground to refuse either, and P95 covers clones with one fault | Two rounds while a replica is slow or away |
| K28 | Fix left | C13's fix prevents it. Apart from that, nothing requires the whole shard to wait: copy both versions as disputed, and let the node catch up and the shard move | Agreed that no rule can choose once that state exists |
| C20 | Fix left | In `whenAnotherIsPausedAsTheRefillBeginsTheWaitEndsWithTheCopy`, every wait ends within 5.5 s while a stays paused for 8. So that wait is for copying, and not for anything that only a knows. Fetch each stream's end, lock and unconfirmed tail first, vote from there, and fill in the past afterwards | A store that holds suffixes. Agreed if a fails before it has stated its ends |
| K29 | Agree | After a boot, a's disk may be of any age, and c cannot tell. Even a new incarnation is unsafe, since the shard may have moved | |
| C993 | Agree | Only b can know whether the id is taken, and a writer has a safe way to go on | `record -` should keep trying instead of exiting, since piped input may not be repeatable |
