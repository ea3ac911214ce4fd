# Whose a drop is: a ledger of counters, and bounds

## The problem

A switch counts a pair's drops by outcome. `SharedDrops` and `UnusedPorts` (550 lines) divided that counter by tests on means and
spreads, each called from its own place, with the window as its sample. 26 of the last 86 wrong answers came from there
([the kind](../bugs/one-drop-counter.md)). Counting by entry would end it, but needs a new stored format.

## The design

`Ledger` cuts each counter into stretches in which the same headers could feed it. `Drops` gives a stretch to a loss if nothing else fed it, or by
its recorded packets, and otherwise returns bounds. `Suspects` is all that is left of inference from counts, and it never divides:
it rules out headers that were silent right next to the drops, and takes a step at an edge as proof of use. `Traffic` asks them in terms of header sets and spans.

## Options

Use was checked against the true loads of 1,500 random filter histories, for each class's last outage.

| Evidence | Classes | Wrong | Unknown |
|---|--:|--:|--:|
| With recorded packets | 1,163 | 0 | 0 |
| Counts alone | 1,140 | 0 | 145 |

What each inference gains alone, as unknown classes of those 1,140. None changed a result where packets were recorded, or made one wrong.

| Without | Unknown |
|---|--:|
| Nothing | 145 |
| The step at an edge | 328 |
| Any silence | 357 |
| Silence after the drops | 200 |

- **Witnesses of count rows** were the first idea, since they outlive packets. A recorder's reads leave them out, and there is one for a row, so
  they could prove use and never divide. Not built.
- **Subtracting the rival's earlier rate** would make most bounds tight in the random histories, whose loads are constant. It is the statistical division again. Not built.
- **Silence after the drops** is, strictly, no evidence: the clients may have given up. It was kept at first, gave the wrong answer of
  [K56](../bugs/K56-port-whose-clients-gave-up-is-unused.md), and was dropped. So "a forgotten permit ends the loss" is not complete once its packets have expired.
- **How far back.** The first version read a day of counts for every unused deny: 172,800 rows a pair, so `losses` would have met its 10 million rows after 58 pairs.
  It now reads an hour, and 15 minutes where the filter shut the headers. `FirstDenied` finds that from the switch's own edits, since tracing 31 days of tables would cost every question.
  A client that first tries later than that, and gives up over an hour before the window, is still missed.

## What a share is

| Option | Result |
|---|---|
| The tables' share, called observed | W192: 0.4% where 58% was dropped, and 25% where 48% of probes were lost |
| Counted only beyond 100,000 packets | Leaves both of W192's cases (23,000 packets, 600 probes) |
| **Counted from 100 packets** | Both exact. In the simulator's few heavy flows, a third of the paths can read 1.3% over 8 s, which is what was lost. Both judges had to allow their sampling error for it |

Counted shares first reached 1 where every flow hashed onto the bad path. A partial loss must not be called total, so the share stops at n/(n+1).

The filters' judge checked a share only for losses by port, and only between its own and all drops. It now wants every observed share within 0.01 of the truth, or of its bounds.
That found two faults in 2,500 histories: a loss of two ports was "total" by the tables' weights and so was not counted, and a look that ended at the edge of a loss fell back on the tables.

## What an impact is

A spell's causes at one moment do not say which of its drops are whose (W190). Ancestry cannot either, since a missing permit or route is no ancestor. Two replays do: the packets are
a change's own unless they still die there without it, and do not with it alone. Each class is judged apart: on whole spells, 9 of 450 lists were wrong, because lifting one default deny
ends everything and no removed permit is then needed.

| `impact`, on seeds 2100 to 2399 of the random filters (705 lists) | Wrong | Incomplete |
|---|--:|--:|
| 8018822 | 2 | 58 |
| Now, with every dropped packet recorded, as an agent does | 0 | 47 |
| Now, as the histories are: one packet of each kind a second | 0 | 90 |
| If a list with bounds counted as complete (by count, not built) | | 13 |

So there are more incomplete lists on the histories as they are, where fewer were wanted. The old code gave a filter its whole counter if that had risen, up to twice the truth in the cases that were looked at,
and the judge allows anything up to the whole counter. Calling such a list complete would bring W190 back wherever packets have expired. It stays incomplete, and names the pair and the bounds.
With all packets, every incomplete list is of a history with counts alone.

On seeds 9000 to 10499, 1 of 3,276 lists was wrong and 581 incomplete. In 10063 the replay "with it alone" left a default deny's new priority in place, since an answer does not name that edit. It is now undone too.

A trigger that is no cause has the sites that it opened. Giving it a site that had loss already claimed another fault's drops, and doubting that made lists incomplete which had been exact.

After that, seeds 30000 to 30599 had no wrong list in 1,318, and 202 incomplete. `sim generate --lists` on 30 seeds from 71000000 had 2 wrong incidents, of which one was the trigger's and is mended, and from 72100000 had 1.
The two that remain, W220 and W221, are wrong at 8018822 too. In both the list follows the causes that the search names.

## Packets are costly

On one node with 10,000 packets a second, reading 200,000 for every question made `why` take 0.6 s, and still left a 60 s impact inexact. With a glance first, 50,000 for a share, a million for an impact,
and adjoining seconds in one read, `why` takes 0.1 to 0.2 s and the impact is exact in 1.1 s (single runs). The same trial showed that `why --save` refused any diagnosis that read packets. Evidence now keeps a tally: 86 kB here.

## C66

`impact` searched for causes just before each change showed on each broken pair's path. In the middle of a rollout a search tries all the first state's plumbing, and took 2 to 3 s, against 0.05 s at rest.
Those stages are now searched only for a change that had reached the path. On the lab's saved history that took the list from 16.5 s to 5.0 s (single runs).
What is left is one search that `why` needs too, to judge a link's transient. On the lab itself, sharing two cores with it, four runs took over 10 s, 10 s, 9 s and 14 s, against 40 s and no pair. So the aim of 10 s is not met, and that search is the next thing to speed up.

## The exact rules

As of f3c83a8.

A switch counts a pair's drops by outcome, not by entry. A drop is given to a loss only where the records show it.

| The records show | So |
|---|---|
| A gap in the switch's tables | That second is no entry's |
| Nothing else could feed the counter in that second | The drops are its own |
| The dropped packets, which are [kept](../../docs/storage.md#retention) for 6 hours | They divide the counter, and outweigh the next two rows. Those do not stand in for packets that were shed or are late |
| The other headers were silent for 2,000 packets on that way, right up to the drops. A later silence shows nothing, since clients give up. A silence ends with a pause of over 5 s in the pair's traffic, or with a fault that hid it | The drops are its own, unless they are so few that chance could explain it |
| The counter stepped up or down in the second when only its headers came or went, beyond all of up to 60 seconds on the other side, with no such pause between | It is in use, and its drops have only bounds |
| None of these | It may be harmless. An answer that depends on that is incomplete (`unrecorded`) |

Packets are read for the first, last and worst second of a shared counter, and for the latest 50,000 that the pair sent for a share, 200,000 for
use and a million for an impact. A share is taken from one stretch of a loss only if every other stretch may have had the same.
Otherwise it has the bounds of the whole. All probes share one count, and never show that headers are unused.

**Unused headers.** Headers that a filter shuts are unused if 2,000 packets passed it, and none of its drops can have been theirs. A wider fault's drops count only if they are shown to be. If they have been shut since the records began, one delivered packet is enough. Clients give up, so the window does not
decide that: it goes by the window, the hour before it, and the first 15 minutes after the filter shut them, while those counts are kept. A gap in the filtering switch's counts in that time leaves it open, and so does another fault that has kept a host's packets from the filter, unless they are recorded. To ask about such a port or protocol, use `--port` or `--protocol`.

### Lists of pairs

`losses` lists the pairs for which `why` finds loss in the window. `impact` keeps those for which the change is the trigger or a cause, of any of the lost
headers, at the loss's end or just before a further change showed on the path. A state that lasted under 5 s, and gave way to a change that was already made, counts only for
changes that had reached the path. Any record of a change names it: either half of an edit, a restatement, or a line's new number. Both lists end at least 3 s ago.
A rack is paired with itself if it has two subnets of one family, or its switches counted such packets.

| Case | `impact` gives |
|---|---|
| One of several causes | The packets that would not have died there without it, or would have with it alone. So a filter has none while another fault hides it |
| A counter that cannot be divided | `packets` that are surely its own, and `packets_at_most`. The list is incomplete |
| A deny that may be harmless, a cause that is only likely, or a deploy that `why` takes on trust while the loss outlasts a cause's undoing | No pair. The list is incomplete |

| Fabric | Pairs that are traced | Window |
|---|---|---|
| Up to 50 racks | All. A broken pair that sent nothing is listed last, and `idle_included` is true | Any; 15 minutes by default |
| Larger | Those whose counts show a drop or a significant loss, or whose source's switch died or came back, worst first until the list is full. Then up to 10,000 from racks whose switches keep no counts | By default 120,000 device-seconds (20 s on 6,000 switches), and no more than 15 minutes. In a longer one, silent loss is found only where a switch's own counts show it, on the pairs that lost packets in its first 5 s |

Without `--since`, `impact` covers the change's life, until it was undone, and 15 minutes more; a removal lasts until the line is put back. For `FILE:LINE` that begins with the line's last edit but one.
Of a line that is as old as its repository's records, or a removed one that had its number, it covers 15 minutes at most. In a larger fabric a life counts as a longer window from ten times the default.
A change that was never recorded is an error, unless its device is behind.
The figures of an incomplete list are lower bounds.

A list is incomplete if it ends before recording began, or if a larger fabric lacks counts from a switch, other than within 3 s of its being down.
So it is, as `too_large`, with more uncounted pairs than that, or after 40 s, 6,000 diagnoses, 2 million state records or 10 million rows in all.
