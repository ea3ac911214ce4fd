# L23: emptied founders acted as a new cluster

**Found by** a model reviewing release 0.1.0.

**How it showed.** The first three nodes were drained and restarted empty while the others were out of reach. They acknowledged 20 records, and later deleted them.

**Cause.** All that they knew of later maps was in the data folder. With map 1 and three blank disks, they were a new cluster.

**Fix.** A node also writes each map beside `cluster.json`, and `node add` writes it into every `hosts/NAME`. An empty disk in a folder whose map is not the first waits for a peer's map: see [L22](L22-map-from-elsewhere.md). If every member is empty, they start from the folder's.

**Tests.** `WrongMapTest.emptiedFoundersDoNotFoundTheClusterAgain` and `aClusterWhoseDisksAreAllEmptiedStartsAgain`, `NodeFilesTest.anEmptiedFounder*`, `ClusterFolderTest.everyHostFolderHasTheNewestMap`.

**Cost.** One more synced file for each map.

## Founders from folders older than the growth

A model fixing the rest found that this needed no fault at all. The members offered their map every 2 s, and the founders ignored the pings of nodes that map 1 lacks. In between, they acknowledged a record that was never shown.

**Fix.** A node notes the map version in any ping, even a stranger's. Empty nodes with map 1 found no cluster once they have heard of a later one, even from a founder that has it only in its folder, and they listen for 0.5 s from their first answer. A running member tries to connect every 50 ms.

**Test.** `WrongMapTest.norDoTheyFromFoldersThatPredateTheGrowth*`, which lost the record at all four timings before, and `norIfOneOfTheirFoldersKnowsOfIt`. **Cost.** A new cluster serves 0.5 s later, once.

**What cannot be fixed.** If no member can reach them, their files and all that they hear are those of the day on which the cluster was founded. They had to take writes that day, so they take them now. `WrongMapTest.norWhileNoneCan` is expected to fail. Only something from outside the folders can tell the two days apart:

| Option | Why not |
|---|---|
| An operator's command that founds the cluster, once | It would work. But every deployment that follows the docs of 0.1.0 would stop serving until its scripts were changed |
| A folder that can found only while it is young | Any limit refuses a slow deployment, and lets in a cluster that grew quickly |
| Refuse clients that know a later map | Covers only those clients, and shuts them out for good when a cluster that lost every disk is rightly set up again |
| Hand the acknowledged records to the real holders afterwards | The same ids may have other contents there, and the founders have meanwhile denied the old records |

A second model went through this again, and found nothing left to try. A mark that a founder leaves in its folder is gone with the folder, and a nonce that tells the two foundings apart helps only once a member is heard.

**Since then:** [agents that know a later map are now put off, and the rest is shown to be impossible](../decisions/disks-that-go-back.md).

**And then** the commands were put off as agents are, if their folder knows a later map: `OldMapTest.foundersTakeNothing*`, which was not run without the change. A writer with a first-day folder is still acknowledged. Only a founding step would end that, and every released deployment lacks one.

## The machine remembers

**Fix.** A node keeps its members beside [its anchor](L30-old-disk-votes.md#a-snapshot-with-every-anchor), outside the cluster folder. An empty disk whose folder lacks one of them waits for a peer's map, and so keeps the other founders from founding.
`NodeFilesTest.itsMachineRemembers*`, which was not run without the fix. **Cost.** A grown cluster that is rightly set up again from its first folders waits until that folder is deleted, as the log says.

**Still open** if all the founders' machines are new, or have had their temporary folders cleared.

| | The first day | Set up again |
|---|---|---|
| Before | `init` writes the folders | The same. The cluster then runs, grows, and its later members are cut off |
| Then | Three new machines get those folders and start. A new writer gets one, and sends X | The same |

Every byte on the four machines is the same, and so is every message. A founding command, a token or any other step that an installation takes is in both columns.
A rule that does not acknowledge X in the second therefore never starts a cluster. Such a step would help an operator who knows better and leaves it out, but that one can as well take `hosts/NAME`, which is current.

## A grant from the folder of `init`

A model reviewing that proof pointed out that the folder in which `init` and `node add` ran does differ between the two columns. Ways to consult it without a new step were judged on paper.

| Way | Trouble |
|---|---|
| `init` writes the grant into the hosts' folders | It is copied with them, so it is in both columns. It must answer a nonce of the empty disks, and so come after their start |
| The founders ask that folder | Nothing runs there |
| Any command from that folder gives the grant in passing | The documented installation runs none between `serve` and the first write, so it would never serve |
| Only folders older than some days need the grant | A threshold, which lets in a cluster that grew sooner, and stops one that rightly starts again after losing every disk |

So the grant would work, but only as a new step in every installation.

### Built in the simulation, and undone

`Founding` waited for a grant. A simulated folder of `init`, which knows the newest map, gave it to the running founders, and never once it had a later map than the first.
Six classes about empty disks were run, 183 tests: `WrongMapTest`, `FoundingPowerLossTest`, `GuessedEndTest`, `DenialTest`, `RefillTest` and `WitnessTest`.

| The folder grants | `norWhileNoneCan` | Other tests that fail |
|---|---|---|
| Once, as the review had it | Passes | 4. A cluster that never grew, and lost every disk, cannot start again |
| Whenever it is asked, while it has only the first map | Passes | None |
| Never, as in the documented installation | Never gets that far | All. No cluster serves |

So the second rule closes the bug in the simulation, and the folder need remember no grant. The third row is why it was not kept: every script that runs `init` and `serve` would wait for good.
Eleven of this project's own checks do, some across releases, and so does the manual. Those changes, and the command and its route, could not be built and tested in the time that was left.

## Fixed: the grant

**Rule.** Empty disks found a cluster only with a grant, which lists the members that the folder of `init` knows. A node takes it only if its own map has them all. The grant is kept in memory.

| Choice | Why |
|---|---|
| Members, not the map's version | The version also rises when shards move. A cluster that never grew must be able to start again from its first folders |
| Also where all disks are empty and the folders have a later map | Reading showed the same bug there: six nodes set up from folders of six, in a cluster that has nine. `WrongMapTest.norFromFoldersThatKnowOnlyPartOfTheGrowth` |
| No mark by `init` that would exempt older folders | Those are the very folders that have the bug. A cluster with data never needs a grant, so an upgrade has no step |
| None for one or two nodes | They cannot grow |
| A node that can read the folder of `init` takes the grant from it as it starts | It reads the live folder, so this is as safe as the command. `cluster up` runs its nodes from that folder, and a host's folder has its path. So no script that runs on one machine had to change, which is what had stopped the first attempt |
| Elsewhere, `cluster found` | It repeats the grant until every node serves, since a founder may restart |

**Tests.** `WrongMapTest.norWhileNoneCan`, which was expected to fail, `emptyDisksWaitForTheGrant`, `aClusterWithDataNeedsNoGrant*`, and `FoundingTest`, with real processes.

**A wrong guess.** The simulation passed, and the command then waited for good. A node refuses admins until it has heard its peers' revocations, and those routes need a founded cluster.
The grant now passes that check, as `/metrics` does. It still needs an admin's credential that the node does not know to be revoked.

**Cost.** One step for a new cluster on several machines.

**What is assumed.** The folder of `init` is the one in which `node add` ran. One that has gone back too, or a copy that missed the growth, still grants.
