# W944: where faults overlap, a gap changed some complete answers

Found by `RandomGapsTest`, which a model wrote. Of the seeds from 2000 to 2999, four differed. Each seed here is a case of that test, and failed before its fix.

| Seeds | What differed | Cause and fix |
|---|---|---|
| 217, 1089, 2521, 2642 | A later deny became the trigger, or an older outage's cause was named too | `Triggers` took the first dated outage, though an undated one came before it. That is now the lack |
| 1155 | A line's impact was 0 packets, for 3,300 | Drops were claimed from the line's date, which was its repository's return. They now count from its first effect |
| 2875 | Another loss was the latest | An unexplained loss dropped the doubts of the outages that were passed over for it |
| 3802 | `began` was a later fault's | An outage of unknown use was left out of the spell without its lacks |
| 4721 | An older outage's cause was named too | It joined the spell since it may have had a break in the gap. That gap is now named |
| 1359, 3300 | `loss.headers` had only the port in use | An old deny whose counts were shed was followed further back, which divided all classes more finely. Beside an open outage it no longer is |
| 4830 | `loss.headers` had one prefix in nine pieces | Classes that had differed earlier were listed apart |
| 3067, 4355 | An `observed` share was the tables' | It is `predicted` if the counts that would have given it are withheld |
| 2198, 3438, 3993, 4632 | The answer was incomplete, but named another device | A lack that follows from a wrong or unknown date now comes with that date's gap |
| 20034 | A silent loss's share was 44%, for 100% | The losing switch's sums took in seconds that the pair's own left out. Both now leave out the same |
| 20113 | A later deny was the trigger | Any gap since the loss first showed excused the newest cause for coming late. Only one between its making and its effect now does |
| 20582 | A silent loss was split in two | A lull counted as a break if the losing switch's counts of it were unknown. They are now lacking, unless the known ones suffice |
| 30016 | A silent loss was dated by the end of a deny that had kept packets from it | Any packets before it showed its beginning. They must have gone through the losing switch, if that was on the way |
| 20776 | The answer was incomplete, but named another device | Counts of any time can show whose a shared counter's drops are, so their gaps are named with it |
| 20942, 30298, 30347, 30573 | `traffic.dropped` was too low | It lacked the drops of a switch whose tables were unknown, and of an earlier unexplained loss. Those switches are now asked, and `traffic` is left out if their counts are unknown |

**What failed.** Refusing the newest cause as the trigger whenever the loss showed before it made `aFaultThatWasMendedUnheardIsNotJoinedToALaterOneElsewhere` incomplete, where the records do decide.

**Result.** Before any fix 13 of 3,000 seeds differed. After the first ten rows, none from 10000 to 10999 did, and five from 20000. With those mended, four from 30000 did, three of them through the first fix of 20942. With all mended, none from 40000 to 40999 does.
A thousand clean seeds once proved to be luck, so rarer ones may be left.

**Cost.** Most of those answers are now incomplete.
