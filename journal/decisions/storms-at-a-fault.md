# A storm that meets a kill or a pause

## The problem

At half load on one machine, the slowest 1% of questions were those of the storms at the kill and the pause. The machine has 14 idle cores before each.
The recordings of c910bd94 have every request, every round and the feed's counts. Cut into half seconds, they account for the wait.

| Suspect | Finding | |
|---|---|---|
| The dead node's devices get a new home slowly | 13 s, in which questions made 5 to 14 peer rounds and admission held them back | [C5300](../bugs/C5300-new-home-repeated-first-states.md) |
| The same, with that mended | 1.6 s at the kill and 2.8 s at the pause, where a home's word lasts 1.5 s | [Below](#a-change-of-home) |
| Questions are done twice | 7 to 14% of questions' CPU in storms, and up to 34% beside a cold node | [Below](#silent-or-only-busy) |
| Reads are done twice | A storm's round asked 1.3 to 1.4 peers where one would do, since it took 27 ms and was hedged at 40 | The same |
| `status` is done twice | On two to five nodes, at 0.3 to 1.4 s of CPU each, and its reads on up to three replicas | The same |
| The client gives up slowly | No: at once on a dead node, and after 0.36 s on a paused one. But those 32 questions then queued again from the back | [Below](#keeping-a-place) |
| Questions queue for threads while cores idle | No. In a storm's own seconds 3 of 32 cores idle, and 35 question threads wait for one | |
| Rounds wait for the dead peer | No: 2.3 rounds of 32 ms after the kill, and 2.5 of 28 ms before it | |
| HTTP, TLS and JSON | About 1.5 ms a question on the node and 1.4 in the client, with no large part. Handshakes are a fifth of that in a storm | Left |
| A question is diagnosed twice on its node | Not in any stack | |

What remains is CPU: 350 questions a second, at 40 to 50 ms each on a full machine.

## A change of home

The next holder sends a summary of each of 1,200 devices. Until that arrives, the old home's word must last.

| Change | Why | Before |
|---|---|---|
| A new home carries on the last changes that the feed has told of, and adds those of its scan | The store gives them only after indexing the device's newest records, which a node that is not the home has put off | 70% of 1.3 s of CPU at the kill, and 46% of 0.5 s at the pause, all on one thread |
| A peer's silence is counted in time, up to 100 ms for each tick | It was counted in ticks, which are 80 to 110 ms apart in a storm | A paused home was noticed after 0.9 s, and not 0.5 |
| Misses count towards holding a table only while its device has a word | Without one every table is missed, so nodes read in whole tables of the apps and repositories, of no later use | Up to 1.1 s for each such read, in the storm |

The same short cut serves when a returning node makes every home name its devices again.

**Not chosen.** A longer-lasting word: a window cannot be pulled back much further without a device counting as lagging. Holding questions until the new home speaks: a second of a storm is 350 questions, and without a word they cost only half as much again.

## Silent, or only busy

Client and node both asked a second party when a reply was later than usual. But the late replies are those of hard questions, large batches and busy machines, and the second party takes as long.
Now the first is pinged, and the second is asked only if the ping is late too.

| | The ping | A node that answers it is left alone for |
|---|---|---|
| Client | `GET /v1/map`, after half of the usual wait in silence. One serves all of a node's requests | 2 s more. For `why`, four times what the quickest node takes, from 300 ms to 2 s |
| Node | An empty read, which the link's own thread answers | 150 ms more, and 0.5 ms for each read |

Those limits are for a node that is cold or waits for its disk. A paused peer now costs the first reads twice the usual wait: 6 ms, or 80 in a storm.

The first version pinged a silent node every 30 ms. On twelve overloaded cores, HTTP then took a sixth of all CPU. That run had no control, but an answer to a ping now lasts as long again as the node's work has been silent.

It also left a busy node alone for a fixed 300 ms. On three overloaded cores most questions took longer, and over half were still asked twice. So that limit now grows with the quickest node's answers.

A pause of the collector also let several questions be overtaken at once, and each counted as a lapse, so the node owed up to 16 copies. Questions that were under way together now count once.

**Not chosen.** Hedging at the 99th percentile: those are the dearest questions, and it does nothing for `status`. Never hedging a lone question before 300 ms: whoever asks just as a node freezes would wait that long.

## Keeping a place

A question whose node has failed is the oldest that its next node has. The client's queues and a node's now serve by when a question was asked. Each credential still has its own queue, so a false age passes only its own requests.

## A node that has just returned

In one run it began to serve in the storm at the pause, and was at once given 16 questions. They took 325 ms of CPU and 2.2 s each, where its peers' took 40 ms and 0.3 s.
The copies that it owed counted only as 16 questions ahead, and its peers had 32. They now also weigh its queue, as slowness does, so it starts with two.

## Refusals

Five recorders refused 352 questions at the pause. A credential becomes a flood when one of its questions has waited 6 s, and there most had waited 5, behind other questions. That rule is unchanged.
The first to pass 6 s were outliers, as those that queue twice are.

## What has been measured

Only C5300 has a run at real size by itself. The other changes' figures above are the costs that they remove, from the recordings before them.
All but the growing limit were in cb6940d9, whose [three runs at half load](../runs/oncall-cb6940d.md) had a p99 with a node down of 266, 298 and 712 ms, against 4,270, 1,739 and 905. That commit also has cheaper questions and recording.

Two runs of 400 switches on three overloaded cores had a slow disk, a pause and a kill. All 691 answers of each were right. No node's oldest frame was over 0.8 s old at the pause or the kill, and no word ran out then.
Nodes worked on 1,086 requests with the fixed 300 ms, and on 902 with the limit that grows. The second build also had cheaper questions, so that is not this change's gain alone.

A run of 1,424 switches on twelve shared cores collapsed before its first storm, so no small scenario here reproduces the storms. Its recorders took eight cores before the first question.
