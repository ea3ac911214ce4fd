# Founding, splits, progress lines and pauses under faults

A model that wrote none of these changes tried them at 0b8f9edc, on real processes that shared two cores. **Nothing acknowledged was lost, no complete answer was wrong, and no split was reported.**

Seven one-off scripts used `checks/known-bugs/operator_lib.py` and the false clocks of `checks/promises`. Each ran once, and they are not kept.
JSON writers sent each record, and then its progress line in another request, to a random node. A reader asked random nodes for `tuples` and `status`. Their requests and replies were logged.
A complete listing had to have every record from before its end that was acknowledged when it was asked for. At the end every node's export had to have them all, and no log could name a split.

| Run | Acknowledged records compared | Complete listings | Replies to `status` |
|---|---|---|---|
| Founding, faults and a restore | 470 | 135 | 145 |
| Growth to four nodes | 114 | 47 | 48 |
| Sweeps | 194 | 169 | 170 |
| Upgrade from ca6e27d9 | 754 | 144 | 147 |
| Pauses, two runs | 172, and 1,858 of agents | 135 | 218 |

## Founding (L23)

The hosts' `init-folder` named a path that does not exist.

| Tried | Result |
|---|---|
| Writes and questions before the grant, and after refused grants | 66 of 66 gave 503 |
| `/v1/nodes/found` by GET and POST, before and after founding, as a reader, device, monitor or node, or with no credential | 48 gave 403 and 12 gave 401 |
| Eight bad bodies from an admin | 400, and no grant |
| One founder killed just after its grant, and another during `cluster found` | The command exited 0 once both were back |
| A disk emptied while `cluster found` ran on a cluster with data | It was refilled |
| All disks emptied | 503 until the grant. Then the old writer's next record and its progress lines were refused, 9 of 9 |
| A restore on three hosts, one killed during `cluster found` | All 334 records from before the backup were there, and the feeds could be sent again |
| Three founders set up from first-day folders, with no anchors, while the fourth node was down | 48 of 48 writes gave 503. `cluster found` exited 2, and named the repair |

## False splits (L9024)

There was none after a kill, a pause, an old disk, an empty disk, a kill of all nodes, a restore, growth or the upgrade.
Nor was there with ages of 10 s, where sweeps took most of 25,500 further records while one node in turn was away for 20 s, came back with a disk from before the first sweep, was emptied, or was paused for 12 s. Of those records only each device's last seq was checked.

## Progress lines (K1)

ca6e27d9 exported eight devices: with and without an opening line, with an empty incarnation first, in the middle or last, with three empty ones, with one empty one, and with 12,000 records.
Each went through `record` from a file, and through a pipe with waits between its first and last lines. Seven came out the same both ways, apart from `after_seq`. The one with a single empty incarnation needed `--export`, as documented.

During the rolling upgrade, with two kills of the last old node, two HTTP writers and a `record -` of each release ran with no refusal. With 0, 1, 2 and 3 nodes upgraded, each node replied:

| Line | Old node | New node |
|---|---|---|
| The right `after_seq` | Taken | Taken |
| One too high, or 0 behind a record | Refused | Refused |
| No `after_seq`, alone or opening an incarnation | Taken | Refused |
| 0, alone or opening an incarnation | Refused | Taken |

## Pauses (K12, K5)

Two agents each recorded five changes a second. A *freeze* also takes the time off the monotonic clock.

| Fault | Gaps | Changes dated over a second wrong |
|---|---|---|
| A pause of 6 s: one node, all nodes, or all with an agent | None | None |
| A freeze of one node for 6 s, with its wall clock right at once or 2 s later | None | None |
| A freeze of two nodes for 5 s, with wall clocks right 2 s later | 5.7 s | All in the gap |
| A freeze of all nodes for 8 s, with or without an agent | 13.6 to 13.9 s | All in the gap |
| A freeze of all nodes for 8 s, with wall clocks right 4 s later | 8 s | All in the gap |

The second run had the last three rows, and 187 misdated changes. A listing at the stamp of each, and one at its true time, was incomplete: 374 of 374.
The first run's check called 70 changes misdated outside a gap. It had ended each gap at the record's `to`, but a gap in state lasts until `restated`. The second run took the gaps from `status`.

A last run froze all nodes for 10 s, and left their wall clocks wrong. Each node was asked by a right, a slow and a fast clock, the last two off by a minute, under their own names.
All 9 answers were held for 4 s and were incomplete. Before the freeze only the fast one had waited, once. The 3 askers that sent no clock got complete answers as of the freeze, as the manual assumes.

## What was found

None of these loses a record.

| Finding | Repro | State |
|---|---|---|
| `restore` did not name `cluster found` | Restore on a host | [Fixed](../bugs/C2300-restore-leaves-out-the-grant.md) |
| An input that opens with a bare progress line, as older exports do, needs `record` and the node to be of one release. The new `record` adds `after_seq` 0, and an old node says "'after_seq' must be a whole number, 1 or more" of a line that had none. The old `record` is refused by a new node | A progress line, a record and a progress line, through each `record` into a node of the other release. Both exit 2 | Open. Load old exports with the new command, once all nodes are upgraded |
| The refusal of an old export with no records does not mention `--export` | Record two bare progress lines | Open |
| A JSON record with the right time was refused as bad, "more than a second ahead", though one node's clock had run on. The writer ended there, so the second run has only six JSON records | Freeze two of three nodes with both clocks for 5 s, and post to one of them before their wall clocks are set right | Open. The manual's rule, which ca6e27d9 also has, goes by most nodes. Not run on ca6e27d9 |

## Not run

- A real split, so the search for false ones was never seen to fire.
- Partitions, power loss, full disks, zones, more than four nodes, and any real load.
- A revoked admin, or a session of the page, on `/v1/nodes/found`.
- Old exports with `expired` lines or counts, and old exports into a restored cluster.
- Agents during the upgrade, the restore or the sweeps. Counts and packets.
- The page's own clock header, and `why`.
