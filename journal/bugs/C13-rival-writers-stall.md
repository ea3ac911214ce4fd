# C13: rival writers stalled

**Found by** a model reviewing release 0.1.0.

**How it showed.** With one node down, a controller that took over from one still running blocked both until the node returned. Clone seed 1772 stalled with no disk lost, and seeds that awaited an operator skipped the check that nothing is lost.

**Cause.** Two live replicas with a version each had no way to settle without the third.

**Fix.** Locks have terms, so the weaker version gives way: see [giving-way.md](../decisions/giving-way.md). A seed that awaits an operator now checks that a holder has all that was acknowledged, and that everything else recovers.

**Test.** `RivalsWithoutOneNodeTest`, `SimulationTest#rivalWritersGoOnWithoutOneNode`, and `RivalsTest#aSuccessorThatRacesAZombieNeedNotWaitForAKilledNode`, which had been deleted and is back unchanged.

**Cost.** A term in each proposal.

## Clones still wait

Two clones hold one claim, so each writes in one round. Say that a holds X, b holds Y, and c is away. Either a and c acknowledged X, or b and c acknowledged Y, or neither did. The disks of a and b are the same in all three histories, so whichever they keep is wrong in one. While two votes in one round acknowledge a write, no rule can decide. `RivalsWithoutOneNodeTest#soDoesOneOfTwoClones` is expected to fail.

Each way out changes what an acknowledgement takes. None was built:

| Way | What it costs |
|---|---|
| Two rounds for every write | Twice the syncs and messages, always |
| One round only with all three votes, as in Fast Paxos | Every write waits for the slowest replica, or takes two rounds whenever one is slow or down. Nodes of 0.1.0 acknowledge on two, so it could begin only after an upgrade |
| Two rounds only while a replica is known to be down | The load doubles just when a node is missing, and clones that split at the moment of the failure still wait |

It takes a cloned machine and a missing node together, stops only that device, and loses nothing. The others would slow every device.

One more way was worked out on paper, and is left to try. Clones share a claim but cannot share a connection. If a claim held only on the connection that won it, each new connection would take a term in two rounds, and the version of the later term would win.
But an agent writes through several nodes at once, so it needs one connection for each device, a new agent, and two more rounds at every failover. Agents of 0.1.0 would still wait.

**Since then,** `status` names the device and the node that decides (`statusNamesTheDeviceOfTwoClones*`). `eitherCloneMayHaveBeenAcknowledged*` runs the two histories above in which one was acknowledged.

## Two rounds while a replica is down: built, and undone

A voter took every batch as tentative while one of its two peers was down. The expected failures of C13 and K28 then passed, and so did the 80 seeds with clones or a lasting fault. Two stories of `status` failed, since their dispute no longer arose.

It was not kept. Those tests race their clones a second after the death: by reading, clones that split before it is noticed, or beside a replica that is slow or full, would still wait.
And every agent's write would take two syncs and two rounds whenever one node is down. That cost was not measured at full load, which it should be before this is kept.
