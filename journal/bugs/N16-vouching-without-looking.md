# Adapters vouched for time in which they did not look

**Found by** a model testing the clients, and one reviewing the design.

**How it showed.** While `adapter config` was paused, a deny came and went with no record and no gap. An edit was dated 100 ms late, so a controller
that cited it at once got `unexplained`. A group that was emptied and refilled within one round was missed.

**Cause.** The watcher's marks went by the clock, and its records by when it looked. A round of the OpenFlow adapter kept only the last state of an
entry.

**Fix.** The watcher vouches only through its last whole look, and dates an edit by the file's or the ref's time of change. Folders and refs show a
write even if it was undone, and one in a pause of over 2 s is a gap. On a switch, a flow or group that changed twice in a round of over half a second
is a gap.

**Tests.** `ConfigWatcherTest.whatCameAndWentDuringAPauseIsAGapButAQuietPauseIsNone` and `anEditIsDatedByItsWritingAndNotByWhenItWasSeen`,
`GitSourceTest.aBranchThatMovesAwayAndBackLeavesATrace`, `NewsTest`.

**Cost.** A starved adapter leaves more gaps. The edits of one look share its earliest time.

**Not taken.** A gap at every pause would make a busy host's quiet files unknown for nothing. A gap for the 100 ms before each edit would make every
list of changes incomplete.

**The files of the FRR and OpenFlow adapters** were suspected of the same. They are read by the same watcher, so the fix covers them.

**The repros.** The one with a group waits for
`no_fault` without probes, and passes with that check relaxed to "no loss".
