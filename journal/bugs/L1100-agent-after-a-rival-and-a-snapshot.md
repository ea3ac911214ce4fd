# L1100: after a snapshot, an agent can use an id that a second writer had taken

**Found by** a model fixing L986. **No fix is possible:** [the argument is L30's](L30-old-disk-votes.md#closed-no-fix-is-possible). It is an assumption in the manual, and [the aftermath](L9024-two-contents-for-one-id.md) is noticed.

**How it showed.** In [L986's history](../decisions/who-writes-after-a-boot.md), W is the agent that holds the incarnation's claim, and X came from a clone of it or from a JSON writer. A successor that took the device over would do too.

**Cause.** A claim's holder is trusted to be its stream's only writer.

**Fix.** None. The two histories are alike to a, c and the agent, so any cure stops every agent's incarnation whenever a machine boots beside a dead node. They would drop changes once their spools were full.
That loses data after two ordinary faults, to prevent a loss that takes a dead node, a second out of touch from the second of the snapshot, the rollback, and two writers.

**Test.** `OldDiskTest.norAnAgentsRecordWhoseIdAnotherWriterHasTaken` is expected to fail.

## An attempt, undone

A model reviewing the open bugs proposed that the agent go on in an incarnation numbered by the clock, and keep its old tail for b. It was built: a puts off the old claim and says so, and after 5 s the device restarts as it does after damage to its spool.
Refusing the vote is not enough, since c still writes the batch as firm and would pass it on. So a also took no tail from c that was not locked.

One device made ten changes a second for 90 s. b was dead, and a's machine took the first 30 s to boot. No disk was rolled back.

| | Without it | With it |
|---|---|---|
| The expected failure | Fails | Passes |
| Changes still unsaved at the end, of 900 | 0 | 370, until b returns |
| The device's state | Known | Unknown until its program restates it |
| Earlier fault stories that fail | 0 | 4, such as `afterAPowerCutThatOneNodeDoesNotSurviveAnAgentGoesOn` |
| Seeds that pass | 335 | 335 |

Those changes have ids of the old incarnation, which callers have cited, so they cannot move. An agent has no spool by default, and loses them if it ends before b is back.
By reading, `flush` stays false meanwhile, so a program that waits for it before restating, as the manual advises, never restates. Agents of earlier releases would stop altogether.
So one reboot beside a dead node would put every device's changes at risk, to prevent a loss that takes three faults and a second writer.
