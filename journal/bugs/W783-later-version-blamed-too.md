# W783: a later, harmless version was blamed beside the buggy one

**Found by** a model testing controller bugs and closure.

**How it showed.** 1.1 broke `up`. 1.2 renamed the ECMP groups in `up` and `members`, and was named as `each_sufficient`.

**Cause.** The undo of 1.1 took 1.2's text of `up` and left that of `members`, so the replay had a fault of its own.

**Fix.** As [W780](W780-harmless-refactoring-blamed.md).

**Test.** `LaterVersionsTest.aVersionThatRenamesGroupsIsNotBlamedBesideTheBuggyOne`, `HarmlessDeploysTest`.

**Cost.** A second bug in a deploy that builds on the first is named only if it shows on the packets' path. Going back to before the first ends both.
