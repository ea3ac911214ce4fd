# N7703: `check` took lines that FRR refuses for done

**Found by** the seeded edits, and by a model that read the rules for what FRR might do otherwise, and tried it on FRR 8.4.4. A `remote-as` for a member of a group that has one was predicted to lose, and lost nothing. `remote-as auto` passed, and lost 256 pings. Loading files showed that FRR also refuses a line above its neighbour, a second `router bgp`, an entry that repeats another, a second group, two lists in one `match`, and one bound twice.

**Cause.** The reader judged each line alone, and by a pattern that was wider than FRR's grammar.

**Fix.** The last two are no longer known lines. `LoadOrder` finds those that depend on their place, and `limits.rules` the rest.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`, `ConfigPatchTest.aLineThatIsLeftWhereFrrMayRefuseItIsNotUnderstood`, `FrrDialectTest.aLineIsKnownOnlyIfFrrDoesAllThatItSays`.

**Cost.** A new `remote-as auto` is exit 3 on FRR 10 too, which takes it.
