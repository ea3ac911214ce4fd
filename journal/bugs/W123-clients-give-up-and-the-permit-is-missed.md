# W123: a removed permit was `never_worked` if its clients backed off

**Found by** a model testing the fixes to finding the loss. [W115](W115-moved-unused-permit-is-blamed.md)'s fix brought it in.

**How it showed.** 6,000 packets were dropped in the 3 s after a permit went, and then only retries. The answer confirmed the default deny alone.

**Cause.** Only the mean of the drops was tested, and a burst raises their spread as much. Worse, not having shown a rise was taken for proof that the edit was harmless.

**Fix.** A burst far above anything just before counts as a rise. Without one, the edit is still named, and the answer is incomplete: the counts cannot say which port they dropped.

This was the third rule for the same question, and the first that fails safely. The two before chose between complete answers by a test on the counts, and a tester broke each within minutes.

**Tests.** `AllowListTest.aRemovedPermitIsNamedThoughItsClientsSoonGiveUp`. Only the finder's script was run before the fix. W115's test now expects the incomplete answer.

**Cost.** A pair whose stray packets a default deny drops is `unrecorded` once a permit that nobody used has gone from above it. A question about one port is not.
