# W5102: a joint cause is left out if only a late device's records lead to it (open)

**Found by** turning round the rule in the test of [W5101](W5101-a-late-device-can-hide-a-joint-cause.md).

**How it shows.** A permit needs `port_down(@"spine-1-1", Peer), not strict(@"config", Peer)`, and the spine is late. The answer names the deny alone, and is complete.
Once the spine is heard, the `strict` line is a joint cause.

**Cause.** The rule stops at the spine, so the line is no candidate, and no replay of it fails. W5101's fix starts from failed replays.

By reading, that fix also misses a cause that needs two late lookups to change, a particular value in a field that the lookup leaves open, a late app's derived tuple, or more than 32 guesses.

**Why it is open.** The late tuple supplies the key of the next premise, so a made-up one does not find the line. A fix has to join the other premises first, and list the keys that no lookup gives.

**Test.** `LateJointCauseTest.aLateSpineIsNamedIfOnlyItsRecordsLeadToTheOtherLine` is expected to fail.
