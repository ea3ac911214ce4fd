# W6841: a paused share of the simulator counted drops before their cause

**Found by** a model pausing one of two shares for 7 s. One pair was `unexplained` after each of three pauses, with 4,116 drops that began 6.8 s before their deny. The recorders answered truly by those counts.

**Cause.** [C4600's fix](C4600-a-late-share-dated-drops-before-their-cause.md) guarded the threads that order changes. An order to apply what is due, given before the pause, went round it and overtook the queued packets.

**Fix.** The guard is now also in the one place that writes: a switch asks before every 64 changes, and also waits for its own share's senders. So a simulator in one process is covered too.

**What is left.** A freeze within one run of 64 changes can still let those through.

**Test.** `LateShareTest.aSwitchAppliesNoChangeWhileASenderIsStillInAnOldSecond`.
