# W1322: one fault's loss takes over from another's

**Found by** a model running unused seeds of `sim generate`: see the entry of W1320. The causes below come from reading the code.

**27030050, a trigger that began nothing.** Before the window the packets went to a next hop that is no recorded switch, so `began` is null.
`Triggers.undated` then takes the sole cause, a link that failed at 6.419, unless a later change touched the path. `mayHaveTakenOver` compares when changes
were made. The removal of the pinned route was made at 4.445 and arrived at 6.641, so it is overlooked.
The fix also counts an older change whose record was first stated after the cause.
The answer now has the right cause and no trigger, and is incomplete: the tables do not say what became of packets sent to that next hop.
In 60 other incidents none turned wrong, and 150 answers were incomplete before and after.

**27030044, a late `began`.** One address has had no route since 97.076, and a switch that fails at 102.396 takes all the packets. Both precede the window.
`Choice` sets the older outage apart and lists it as earlier, while `Outages.branches` charges the failure with all headers. So `began` is that of the newer
outage alone, though the headers and the causes cover both. The judge is right by P123. Dating a loss by all that it is charged with would
also date a blackhole by any old deny beneath it. So `Choice` joins the two only where all of the older outage's packets end at the newer one's dead member, since a replay must deliver all that such a member takes.

**27030257, a missing cause.** A ToR fails at 14.728, and a shutdown of its only link takes the source's route at 15.653. The answer confirms the shutdown alone,
though without it the packets die before the dead ToR. `HiddenTransients` excused that dead member in the replay, as one that routing would avoid.
There is no way around a rack's last switch, as `Transients` knew of real loss. Both now use that one rule.

**Tests.** `OverlappingLossesTest` for the first, and `HardMomentsTest` for the other two, which failed before. No answer was seen to turn incomplete for either.
