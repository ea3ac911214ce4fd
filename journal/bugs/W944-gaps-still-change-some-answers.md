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

**Result.** The seeds from 10000 to 10999, which no fix had seen, all pass. Before the fixes 13 of 3,000 differed.

**What is left.** That was partly luck: of the seeds from 20000, these differ: 20034, 20113, 20582, 20776, 20942. They were not traced, for want of time. Three are expected failures:
a silent loss has another share (20034), a later deny is the trigger (20113), and a silent loss is split in two (20582).

**Cost.** Most of those answers are now incomplete.
