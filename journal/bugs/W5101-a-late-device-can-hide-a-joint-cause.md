# W5101: a late device off the way can hide a joint cause (open)

**Found by** the test of [W5100](W5100-kept-findings-missed-a-switch-off-the-way.md). The policy behind it is older than that bug's cache.

**How it shows.** A line denies the pair. Undoing an older line would bring a permit, but only if a port of a spine off the way is down, and that spine's records are late.
The answer names the deny alone, and is complete and confirmed. Once the spine is heard, the same question names both lines as joint causes. The cause that is named is right both times.

**Cause.** Once some replay ends the loss, `MissingData` counts a device that is behind only if that replay has read it. It assumes that whatever else the device did would show on the switches.
That is false for a rule that is held back twice, by a line and by the late device. By reading, a late app or config source can do the same.

**Why it is open.** It was found too late to measure a fix.

| Option | What stands against it |
|---|---|
| Count every device that a lead or a failed replay has read | Leads read every app and its workers, so any late one would make most answers incomplete |
| Count only switches whose tables a rule has read | It leaves apps and config sources, and was not tried on real routers, whose rules read their neighbours' ports |
| Count a late device only where a rule stopped at it and at one candidate | Not built. It needs a join that goes on past its first failed premise |

**Test.** None expects the failure. `SharedFindingsTest.withAPortThatOnlyAReplayReads` builds both histories.
