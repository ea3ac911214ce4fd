# W7186: an unknown switch on the way back passed for sound

**Found by** a model testing the fix of W6607.

**How it showed.** A switch that only replies passed stopped reporting, and later denied them. The answer was complete with no `way_back` if the way there had a fault that was over, or if the switch had restarted and left a gap.

**Cause.** The way back was waited for only when its switch was lagging, and the way there had no loss at all.

**Fix.** `LostReplies` takes the lacks of the reverse question, gaps included, whatever the way there had. That rewrite was made for other bugs, and ended this one.

**Test.** `WayBackTest.aLaggingSwitchThatOnlyRepliesPassIsNamedBesideALossThatIsOver` and `aGapOfASwitchThatOnlyRepliesPassMayHideTheirLoss`.
