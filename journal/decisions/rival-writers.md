# Rival writers, decided without an operator

**Problem.** One survivor holds X, the other Y, and the third disk is gone. [Abstaining](lost-votes.md) was safe, but about 570 of 10,000 seeds
ended with a device standing still, and the [outside check](outside-check.md) met it on real machines after a single fault.

No rule at recovery can fix that: with one round and any two of three, both histories leave the same survivors. Something has to be written
down before the acknowledgement.

## Options

Only the last was built, so the others' costs are counts of steps and not measurements.

| Option | Agents pay | Why not |
|---|---|---|
| Three equal votes at once, or two and then a synced confirmation, as in Fast Paxos | The slowest of three syncs. With a node down, two syncs in a row and a journal record for each batch | It is slowest in the case whose p99 must reach 20 ms |
| The second round in memory only | A round trip | A survivor that restarts has forgotten it, so it is stuck again |
| Refuse every other writer of a claimed stream | Nothing | Claims and `record` still race, and a zombie's mark still races its successor's claim, so it needs the second round anyway |
| Ballots before writing, as in Paxos | Nothing | It stores a ballot for each suffix, and costs the others the same two rounds |
| **A second round for writers without a claim** | Two bytes a batch on the wire, and one in each mark's journal record | Chosen |

A stream has one claim, so two one-round writers cannot conflict. Everyone else is *tentative* until a second round *locks* them, and only firm
votes confirm. Showing needs no rule of its own: what is confirmed is firm on two disks, so one survivor has it, and `once_shown` holds.

## Why three ranks

My first design had two, firm and tentative. Then a zombie's mark (firm, on one survivor) and its successor's claim (firm after its second round, on the other) look
alike, and that is the commonest rivalry there is. A lock is more than firm: it proves two votes, so the mark cannot have had them.

That proof lapses if a voter forgets. Three guards came from reasoning, not from a failing seed:

- A lock names the runs that voted, and is refused once one of them has been succeeded. Otherwise it could land after the emptied node had looked for it.
- An old disk gives up its locks, which may have been lost and overruled since.
- A lock is used to confirm only in an actual dispute, by a node that lacks votes. Two firm versions still mean abstaining, so a mistake about ranks tends to cost progress.

## Results

| | Before | After |
|---|---|---|
| Seeds of 10,000 that end with a device standing still | About 570 | 0 |
| Allowances in the checkers | A disputed device; a bare claim after a lost disk | None |

I first ran seeds 1 to 2,000 with the workload untouched, and they passed. Then half of the writers were made to claim first, since
otherwise no seed sets a one-round writer against a rival.

**Wrong guess.** Both rounds first shared the 2 s limit, so that a replica would not give way on stale objections. With syncs of a second, nothing from `record` was then
acknowledged at the first try, and `PitfallTest#underOverload*` failed. Each round now has its own limit, and giving way is decided after the first.

One story in `MoveTest` began to fail for another reason. It assumed that no node had heard of a switch, which was true only if its seed made the right node
leader. It now arranges that, and asserts it.

**Two empty disks.** With the allowance for claims gone, 2 of seeds 10,001 to 30,000 showed two beginnings. In both, one node had been cut off from
the start, another lost its disk, and the third was down. The two empty ones took themselves for a new cluster. An empty disk is now vouched for only
once every peer has been seen empty. The price is that a new cluster cannot write until all of a shard's nodes have been up. Seeds 1 to 30,000 then passed.

## After two lost disks

The agent used to retry for ever. Three ways out:

| Option | Verdict |
|---|---|
| Fill the hole with gap records | An id would have two contents |
| Stop the device, and let its program open it again | Every program that holds a `Device` would die of an exception, for a fault of the cluster |
| Go on as a new incarnation under the same object | Chosen. Counts and packets resume at once, and the state when the program restates |

Two traps. A program that was still loading its tables would call `restated()` on an incarnation that has half of them, so the call names
its incarnation. And before its first incarnation a device is taken to have held nothing, so one that is gone altogether has its beginning recorded again.

## Review of the changed tests, by a model that wrote none of them

From the diffs of 4ee804d and c910c6d.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Half of the writers claim first | No, but without claims no seed would reach the one-round path with a rival | Stricter: both allowances are gone, and every seed must recover. Two losses are below |
| `RivalsTest` for a story in `PitfallTest` | It demanded the stall that was the defect | Yes. The same assertions remain for two writers that share a claim, and six cases now demand that the acknowledged version wins |
| Two stories in `MoveTest` | Yes. Each needed a certain node not to lead, and left that to its seed | Yes. No assertion changed, and one now asserts its premise |

- A forked writer never claims, so no seed has two one-round writers of one stream. Every forking seed used to. That the cluster then abstains and
  is not wrong now rests on one story.
- A writer that has been replaced may now have its claim refused for good. That is right, since its successor may get there first, but any reason
  was accepted. Since 49eb502 only `WHY_SUPERSEDED` is.

## Cloned writers, and claims while a node is down

Seeds in which rivals share a claim broke no safety check in 5,000. But 3 of the first 1,000 stood still with no disk lost: a node that took over from one marked as
lost went on abstaining after that one had returned and agreed with it. It now decides. Fewer than 1 in 1,000 still stall, mostly where its own suffix contradicts
the old node's, since it does not remember whether it voted for that suffix.

With one node down, a zombie's mark on one survivor and its successor's claim on the other stopped both writers. Letting the tentative claim give way is unsafe:
the dead node may have locked it, and a lock must rule out its rivals. Refusing the claim, so that the agent takes the next number, was tried and
undone: seed 3175 then stopped an agent that had no rival. Both stalls have since been [removed](giving-way.md).
