# W707: `backup --no-packets` changed the answers of `why`

**Found by** a model testing the operator's tools.

**How it showed.** Two denies shared a counter. After a restore, a complete and confirmed answer was incomplete.

**Cause.** The diagnosis had learned to divide a counter by its packets, and the backup still left them all out.

**Fix.** It keeps a device's blocks of the seconds in which its counts show drops (`PacketsOfDrops`). The others become holes, which read as `expired`. Beyond 128 stretches the shortest pauses are kept too, since a stream may have only 256 holes.

**Tests.** `BackupWithoutPacketsTest`.

**Cost.** The packets of every device that has drops are read, and a switch that drops in every second keeps them all.

**What failed, and what is left.** Rewriting blocks with only their drops was rejected on paper: ids would change, and lists would be complete without the delivered packets. `SomeHeaders` reads delivered packets during a silent loss, which no single device's counts show. Those are still left out, and such an answer about one port or host becomes incomplete.

A second look found no fix short of keeping them. A question may name any header and end at any time after the pair's counts began to differ, and is cleared by one delivered packet of that header near its end.
So each second's distinct headers would have to stay, at every destination, which is nearly every block. A count's witness is of one header only.
`HostWithoutPacketsTest` shows that the copy's answer is incomplete and not wrong. Its second test asks for the source's answer, and is expected to fail.

## Keeping only what a silent loss needs

The smallest rule that gives the source's answers keeps a destination's seconds from 5 s before one of its pairs has lacked three packets, the fewest that matter. It was applied to the counts of a simulated fabric of 12 racks, with 40 pairs and 20,000 packets a second, for two minutes:

| Packets that vanish | Seconds of destinations that must stay |
|---|---|
| None | 0 of 1,416 |
| 0.02% | 1,267 of 1,416 |

A pair never leaves that set, since a window may begin at any time. So wherever the rule would help, `--no-packets` would become a full backup, and it would need a pass over all devices' counts first. It was not built into `backup`.
