# W1276: a deploy that finishes renaming a group is named beside three buggy ones

**Found by** a model running unused seeds of `TangledDeploysTest`: one of 3,000. It fails without the fixes of W1076 and W1234 too.

**How it shows.** One buggy deploy stops a route. A second, with a bug elsewhere, adds a group. A harmless one points the stopped route at that group and removes the old one. It is named with the real bugs.

**Cause.** Undoing the first bug brings back a rule that reads the old group. The harmless deploy had removed that group's rule, and `EditGraph` did not bring it back too. So the replay needed that deploy undone as well.

**Fix.** A rule that is brought back takes along the rule for its premise, if that was removed later, in a release in which some rule stopped reading it.

**What failed.** Taking the rewrite into the new group along in `EditGraph.stopsReading`. It did not mend the seed.

**Test.** `TangledDeploysTest.aGroupsRenamingThatBeganBesideABugIsNoCause` failed before. 700 more histories pass.
