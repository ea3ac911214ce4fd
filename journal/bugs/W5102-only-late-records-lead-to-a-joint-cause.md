# W5102: a joint cause is left out if only a late device's records lead to it

**Found by** turning round the rule in the test of [W5101](W5101-a-late-device-can-hide-a-joint-cause.md).

**How it shows.** A permit needs `port_down(@"spine-1-1", Peer), not strict(@"config", Peer)`, and the spine is late. The answer names the deny alone, and is complete.
Once the spine is heard, the `strict` line is a joint cause.

**Cause.** The rule stops at the spine, so the line is no candidate, and no replay of it fails. W5101's fix starts from failed replays.

By reading, that fix also misses a cause that needs two late lookups to change, a particular value in a field that the lookup leaves open, a late app's derived tuple, or more than 32 guesses.

**Fix.** The search notes each lookup of several keys at which a rule stopped. If its device is late, a made-up tuple shows where the next premise is looked up.
Each line or event that is recorded there gives a key to guess, and the device is named if that guess and that undo together end the loss. No replay is added while no such device is late.
Naming the device for any such lookup would have been simpler, but would name a spine whose permit the deny outranks.

**Left,** by reading: a cause that needs two late lookups to change, or a late app's derived tuple.

**Test.** `LateJointCauseTest.aLateSpineIsNamedIfOnlyItsRecordsLeadToTheOtherLine`.
