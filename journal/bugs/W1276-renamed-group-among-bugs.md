# W1276: a deploy that finishes renaming a group is named beside three buggy ones

**Found by** a model running unused seeds of `TangledDeploysTest`: one of 3,000. It fails without the fixes of W1076 and W1234 too.

**How it shows.** One buggy deploy stops a route. A second, with a bug elsewhere, adds a group. A harmless one points the stopped route at that group and removes the old one. It is named with the real bugs.

**Cause.** Not found. The guess was that undoing the first bug does not bring the old group back, since its removal counts as a rewrite into the new one. Taking such a rewrite along in `EditGraph.stopsReading` did not mend the seed, and was taken back.

**Test.** `TangledDeploysTest.aGroupsRenamingThatBeganBesideABugIsNoCause` is expected to fail.
