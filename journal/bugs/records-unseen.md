# Records: vouching for, or deleting, what was not seen

L71, L72, L73, L74, L80, L67 and L70. L23, L30 and L65 are in [disks that go back](../decisions/disks-that-go-back.md). Models found and fixed all of them.

**The rule.** Nothing vouches for, or deletes, what it has not seen. In each bug, one party's partial view was taken for the whole.

| Id | Who had not seen what | Fix | Test, which failed before |
|---|---|---|---|
| L71 | A restored cluster took a progress line for a stream that the backup lacks, because the line was older than the backup. But history can be loaded later than it is dated | A line's date excuses nothing. The exception is deleted | `BackupTest.nothingVouchesFor*` |
| L72 | The mark had not read the records that arrived while it ran | [Withhold, then read the rest](../decisions/citations-during-a-sweep.md). This also covers citations by key, and the lead that a gap was lost if it was cited as it was freed | `CitationsDuringSweepsTest` |
| L73 | `tuples` reads with a limit, and only reads without one allowed for a silent restart. `lines` looked at one incarnation | Both kinds of read go through `Restarts`. `lines` goes on into the incarnations before a silent restart, and a line that is owed there is a gap | `ListsDuringRestartsTest` |
| L74 | One replica's floor was taken for the cluster's | Before counts or packets are called expired, every replica that is up is asked for its floor, and the fullest is read (`OtherCopies`) | `OtherCopiesTest` |
| L67 | A freed incarnation took its gaps along although there was room for them | They stay while there is | `LoneNodeTest.anOldGap*`, `RecoveryTest.gapsGo*` (new with the fix) |

## L71, a second way

With the line refused, the writer does as it is told and begins incarnation 2. "Before its first incarnation a device held nothing" then vouched for the same lost history: on 8018822 that gave the same complete `no_fault`.
So a device that the backup lacks has a gap before its first incarnation, up to the restore, unless that is number 1.

| Where the gap begins | Cost |
|---|---|
| At 0, for every such device | Each switch that is added later would spoil lists about the time before the backup, which are promised to repeat |
| At the backup, for every such device | Misses history that was loaded late, which is L71 itself |
| Chosen: at the backup for an agent's number, since agents record only the present, and at 0 for a writer's own | A JSON writer that is new since the backup, and does not begin with 1, spoils those lists. No record holds the gap, so copies must pass it on (L80) |

## L80: copies of a restored cluster

That gap is worked out from `restored.json`, which neither a backup nor an export copied.

| For a backup | Verdict |
|---|---|
| A gap for each device | The first idea. It misses a device that is silent until after the *second* restore: it is in neither backup, and its gap would reach back only to the second |
| The time of the oldest backup | Covers that device, but also spoils the time between the restores, about which lists are promised to repeat |
| Chosen: every restore, with the devices that its backup had | One rule runs over all of them. It costs a list of names for each restore. Only such backups have the field, so the checksums of old ones hold, and other new ones still open in 8018822 |

The list has a route of its own, because 8018822's `backup` refuses a further field in `backup/streams`.

| For an export | Verdict |
|---|---|
| Exit 3, with a note | The copy still gives the wrong answer |
| A `gap` record, or an `expired` line | Takes an id that a lost record may have, and would clash with it if it were found |
| A new field | 8018822 refuses the line, and the copy has nowhere to store it |
| Chosen: a progress line for the incarnation before the first, where the gap begins | The space between incarnations is already a gap, in every release. It lasts until the device began, which can be after the restore: too long, but never wrong. A restored cluster may refuse that line, as it may any that opens an unknown incarnation, and says to leave it out |

## L73, beside it

`Restarts` read what a device had held, and took a failed or oversized read for "nothing". That read's reason now goes into the answer. This was found by reading.

## L74

The race was the hedge. Packets always take a check with the peers, the node's own took over 15 ms, and the replica that had dropped them answered first, with certainty.

| Way | Verdict |
|---|---|
| Do not hedge such reads | The first choice may itself be the replica that dropped them, on any node that does not hold the device |
| Read all three copies | Triples every read of old counts |
| Chosen: ask for the floors, and read again only from a fuller copy | One small round, only for a read that reaches into expired time. Up to 0.5 s once, if a holder has just been paused |

A second cause showed only in the test: a question keeps the highest floor that it has met, so a recent read from that replica made a later, whole read `expired`.
For counts and packets only a read that reaches below its floor now raises it. Copies are not merged: if each lacks a different stretch, the answer has the one that lacks less.

The finder's script cannot set up on this fix. It waits until the node that dropped its packets *answers* `expired`, and that node now reads them from its peers. With that one wait changed to the floor
in the node's `status`, 8018822 gave 1 `expired` in 59 replies, and the fix none in 216.

## L67

Every restart records a gap, and a gap keeps its stream, so keeping all of them brings back [C05](C05-streams-are-never-freed.md). The earlier verdict, that both cannot be had, overlooked that streams are seldom short.
Gaps now go only on a node that holds a quarter of its limit of streams, where the other choice is to stop recording. Their time then reads as `expired`, which is true.

The first fix also freed those that 64 incarnations follow, since each lengthens the device's reads. That was a tuned number, and bounded nothing: an incarnation that holds a config line already stays for good.
`LoneNodeTest.howeverManyIncarnationsFollowIt` failed with it. The three tests that needed gaps to be freed now run on nodes that are short of streams, and assert the same.

To keep gaps on such a node too, these were worked through against the code, and not built:

| Way | Trouble |
|---|---|
| Gaps in the stubs' `forgot`, beside the list of freed incarnations | Each run of stubs repeats it, and so does every read's coverage. At about 20 bytes a gap, 1,000 restarts make each 20 KB. So it needs a bound, which is the bug. 8018822 also refuses an unknown word there |
| One stub that carries them | A stub that changes after it was copied reaches no replica, a mended block loses it, and its own stream may be freed |
| As records of a device that the cluster owns | Copies and backups come free. But the gaps lose their ids, and two clusters' exports clash |
| Ended incarnations on disk, outside the table of streams | Sound, and ends C05 too. It is a new stored format, and refills, moves, backups, exports and the mark must each learn to read it |

## L70: an export cannot decide it

A copy that was made from exports says `expired` of an old citation by key. With today's lines that is the true answer. Take two devices:

| Seq, time | One | The other |
|---|---|---|
| 1 at 10 s and 2 at 11 s, kept | a, b | a, b |
| 3 at 12 s and 4 at 20 s, swept | b, a | a, b |

Their exports are the same, byte for byte. A citation of `a` at 15 s means record 1 in the first, and record 3 in the second. A sweep keeps what a kept record cites, but the copy's citing record may come
from an earlier export, or from its writer. `LaterExportsTest.aCitationByKeyThatAnExportCannotSettle*` builds both on a real node. It replaces the test that expected the copy to resolve it.

So only a richer export can mend it, and release 8018822 refuses a line with a further field. These were worked through:

| A new field that says | Trouble |
|---|---|
| Which kept version a run replaced | Sound, but it covers only a key whose *next* version was swept. A key that was recorded twice keeps both, and needs the statement that nothing lay between them |
| That every such replacement is named | False once the copy holds a version that this export lacks: from an earlier export, or from a page that an unswept replica gave |
| When each kept version ended | Sound and complete, but unbounded, and the copy can store it only in the stand-ins for a run |

The last belongs with a stored format in which kept records live outside their streams. Until then a backup is the way to study such a history.

## Checked by a model that wrote none of it

- **L71 was left for the writer that the API's page shows.** It numbers its incarnations by the clock, which is above the least number of a restored cluster, so it counted as an agent. `why` gave the same complete `no_fault`.
  An agent is given exactly that number, so only that one counts now.
- **L80.** A backup of the restored cluster, restored in turn, gives that `no_fault` again. It is mended above.
- **L73 held.** 2,000 lists were asked of 40 random histories, with silent, announced and interrupted restarts. None was wrong, and none was incomplete while no tuple was owed.
- **L74's script.** Its set-up needs a node to say `expired` of packets that two running peers hold, which is the bug itself, so no right fix passes it. The changed wait is as strict: 8018822 gave 4 `expired` in 144 replies, and the fix none.
- **L67 and L70 are open.** The two histories above show that today's export cannot settle the citation, but its source can, so a user still loses an answer. The same goes for a gap that 64 incarnations follow. Their expected failures are back.
- **L72** was read and its script run. No second case was tried.

## Shed packets that a list passed over (L81)

A run with the recorders short of cores broke `no_silent_loss` once, and its text was not kept. Some 770 more checks of single packets found nothing. A model that wrote none of it then
read `PacketSearch`: it asked every switch that could hold the pair's packets, but heeded a switch's gap only while the tables put it on the way. So a packet that was shed 50 ms after
its path was cut, or that ended off the way, was missing from a complete list. 8018822 has the fault too, but seldom sheds.

A gap that a running device stated now counts on every device that is asked (`ShedPacketsTest`). The time between two incarnations still counts only on the way, or each dead switch would spoil every
list. That this was the run's violation is likely, and not shown: the simulator also counts a refused request for packets as one.
