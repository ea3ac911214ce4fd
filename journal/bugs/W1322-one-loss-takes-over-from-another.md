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
outage alone, though the headers and the causes cover both. The judge is right by P123. Not attempted: dating a loss by all that it is charged with would
also date a blackhole by any old deny beneath it.

**27030257, a missing cause.** A ToR fails at 14.728, and a shutdown of its only link takes the source's route at 15.653. The answer confirms the shutdown alone,
though without it the packets die before the dead ToR. Suspected, and not traced: `HiddenTransients` excuses that dead member in the replay, taking the
shutdown's own writes for rerouting, though the replay has undone them. Not attempted.

**Tests.** `OverlappingLossesTest` for the first. The other two stay open, in the script of this id in checks/known-bugs.
