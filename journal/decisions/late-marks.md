# Questions while recording is late

## The problem

At full load one machine [collapsed from 58 s](../runs/where-the-time-goes.md#bd8620bc-full-size-on-one-machine) and never recovered. The run's own events show what a question read as that happened:

| Seconds | CPU, ms | Rounds to peers | The most frequent |
|---|--:|--:|---|
| 45 to 55 | 63 | 3.2 | Counts, and routes' ids |
| 55 to 60 | 71 | 6.3 | Counts; workers' `plan`; aggs' marks |
| 60 to 65 | 93 | 16 | Spines' and aggs' marks; aggs' members and links |
| 80 to 100 | 150 | 20 | Aggs' members and links |
| 120 to 160 | 438 | 71 | Aggs' links, 186 at a time |

So questions had left the index. Three rules sent them, and each was there to tell a late device from a late home:

- A home that lacks any state is not believed once a device's mark is 2.8 s old. Under overload every home lacks some.
- A mark that has stood still for 1.5 s is checked on the replication thread. Under overload marks move in jerks.
- A mark that leaps by 10 s is taken for a load of history, and so is an agent's backlog.

Nothing held questions back either. They took 4.7 cores in the steady phase, in which most were refused.

## Options

| Option | Verdict |
|---|---|
| Believe the home whatever the mark's age | No. A gap that is stated late could hide from a question about the past for as long as the home lags (W624) |
| Each node reads the late devices' coverage from their replicas, in the background | 60,000 reads a second when all are late. Estimated at half a core, just when there is none |
| A holder that is ahead takes over telling of that device | Each change of home costs a summary and a backlog on every node, and they would flap |
| **Chosen:** the other holders add their coverage of late devices to their frames (`Witness`) | Nothing is sent while marks are under a second old. Whatever was acknowledged is on two of three holders, so the home and one witness have seen it all |

A witness that knows of another gap or incarnation, or has a mark by which the device would not lag, confirms nothing. That device is then read from its replicas, as before. It is the home that is late there.
A device that has once kept time stays live after a leap. Counts are neither compared nor checked when the device's state lags anyway.

## Recording wins

A constant cost is not enough on a machine that is full: 100 questions a second still take their cores. When a quarter of the live devices are 2 s behind, no core is idle and changes feel it, a node runs one question at a time
for each credential, at most five a second, and rests three times as long as each wanted a core. The others wait in its queue, on no thread. That is better for them too: a question that is answered after the marks have caught up is complete.
With idle cores, as when agents are cut off, nothing is held back, and answers name what lags.

## The first version changed nothing at full load

It had the witness, and paced questions at five a second. The machine collapsed just as before, and questions still left the index. I had inferred the cause from the code, and had not counted it.
So each node now records, five times a second, how many devices lack a word and why (`fabricwise.Words`). A third of oncall on 12 cores, overloaded, gave this for one node's 1,906 devices:

| Seconds from the first trouble | Late | Home unheard | Another holder is further | No witness yet |
|--:|--:|--:|--:|--:|
| 0 | 938 | 0 | 14 | 0 |
| 14 | 1,378 | 0 | 51 | 37 |
| 24 | 801 | 742 | 0 | 59 |
| 36 | 1,667 | 1,906 | 0 | 0 |

For 20 s the witness did its work. Then [no node was a home any more](../bugs/C4300-no-home-under-overload.md). Three more things came of that run:

- Pacing by the second was no limit, since each question lasted 10 s, and sixteen ran at once on every node. It now goes by the cores that they take.
- While every core is taken, a node begins only three times as many as may compute. A question that waits for a peer lends its core, but takes it back without asking, so they had waited for 32 cores' worth.
- Tables were not read into memory while changes were delayed by 60 ms, which at full load is always. So the control plane was read from the store just when that hurt. Only late recording holds that back now.

## Limits that did not apply

At 0664e5b6 the feed survived full load: with nearly all of 6,118 devices late, mostly under a fifth lacked a word, because their home was behind another holder or was changing. But by the requests' rate and length, each node still ran 12 to 16 questions at once.

- Five nodes on one machine each see 32 cores, and kept half of those for questions. That share was then cut to four, [and put back](priorities-on-a-full-machine.md).
- Whether the cores were taken was decided afresh every 100 ms, and one quiet step would let a whole queue in. It now holds for a second. That this happened is inferred, since the steps were not recorded.

## Checks that never ended

On five recorders at fad43ac6, some streams stood still for minutes after a node was killed. Questions then spent 1.2 to 22 s each in checks, held every thread, and 9,515 were refused.

- A device counted as live only while its home's word stood. Without one, its old mark was checked on the replication thread. It now stays live, so its replicas are compared instead.
- Counts for which one replica would not vouch were checked at once, in 0.04 rounds a question with all well. The other replicas are now asked first.
- A question that has waited 250 ms for one round gives up its place. A node has 16 more threads for those.

## A home that lags

The witness left one case: the home is behind on a device, and another holder has it up to date. On a slow host at cd21fa69, 360 to 410 devices had no word for that reason for ten seconds and more.
That is dear. With no word of any device, `experiments/questions` (`late=2000,silent=1800,ahead=1700`) makes 19 rounds and 900 reads of stores for a question, against about 3 and 100.

So the third option above is now built too (`LaggingHomes`). From a mark's age of 1.5 s, a holder that is a second further tells of that device beside its home, until it hears another that is as far.
It had been turned down for its cost, but [a change of home is now cheap](storms-at-a-fault.md#a-change-of-home), and needs no backlog. Followers already took whichever of two homes was further, so nothing new is trusted.
It does nothing while marks are recent, or when the device is late on every holder. `FollowedHistoryTest` shows the word lasting through 8 s of such a lag. Its gain in a live overload has not been measured alone.

The witness no longer goes through every device three times a second while no mark is old. That was 2% of the feed's CPU.

## What it gains

`FedAnswersTest`, with the real feed and index, and a home that lacks state. All answers equal those from the raw records.

| Marks | Rounds | Records | Checks in all | Rounds, since [fewer are made](fewer-rounds.md) |
|---|--:|--:|--:|--:|
| On time | 3.78 | 135 | 1 | 2.62 |
| 5 s late | 3.84 | 138 | 1 | 2.91 |
| 30 s late | 4.01 | 144 | 1 | 3.05 |

**CPU is not yet constant.** In `experiments/questions`, 676 questions around the three storms took 37 ms with marks 5 s late, against 23, in 3.0 rounds against 2.6. That is one pass each on a busy machine, and twice the bytes.
Nine in ten were incomplete. The window then runs past every mark, so the search traces replays over lagging switches and lists what each lacks, and the answer is twice as long.
Holding every question until the marks arrive would end that. But they would then also be held when agents are cut off, which is just when people ask. So they are held only while the cores are full.
