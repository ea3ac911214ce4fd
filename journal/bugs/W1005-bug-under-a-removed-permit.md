# W1005: a buggy deploy was cleared if a later one removed a permit that had covered it

**Found by** a model testing the fixes of W780 to W783, which caused it.

**Cause, fix and cost** are those of [W1000](W1000-undoing-a-deploy-takes-too-much-along.md).

**Test.** `LaterVersionsTest.aBugThatARemovedPermitHadCoveredIsNamed`.
