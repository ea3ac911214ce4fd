# C9040: a shard's move stuck in the simulation, after a boot beside a dead node

**Found by** `SimulationTest.promisesHold`: seed 17 and 14 more of 3,000 with the work of 0250e296, and 12 of 5,000 at ca6e27d9.

**How it showed.** In seed 17 every machine loses power at 5.4 s. recorder-2 dies before it has started again, and its shards move to recorder-4. The handover never ends.

**Cause.** This is the wait of [L1101](L1101-snapshot-beside-a-lost-node.md), and the manual says that `node remove` ends it. The simulation demanded that a dead machine be replaced with no operator, which is more than is promised.
L1101's own entry expected this stall, and its 1,035 seeds happened not to meet it.

| Option | Verdict |
|---|---|
| End the handover when both survivors agree | Wrong. The same disks and messages follow if a survivor was put back to a snapshot, and the absent node alone holds an acknowledged record. `OldDiskTest.soDoesADiskWhoseMachineHasBooted` is that history |
| End it after a longer time | The same. That timer was L1101 |
| Never boot a machine beside a dead one, or drop the seed | It would hide the case |
| **Chosen:** the simulation has the operator of the manual | The product is unchanged |

**The test is as strict as it can be.** The operator comes 15 s after the last fault, and acts only if a node's own words in `status` name the dead node and `node remove`. The word counts only from a machine that the simulation has booted, frozen or given another disk, and a test fails if more than three runs and 1% of its seeds call the operator. A stall that `node remove` does not end still fails.
Every record must then be there, as before. No random number is drawn for it, so other seeds run as they did. Such runs count among those that "await an operator".

**The two rates.** 0.5% against 0.24% is 1.9 standard errors apart. Flat batches change every seed's timing, so they are two samples, and I did not look for a cause.
