# W6610: a rollback made an innocent drain a confirmed cause (now incomplete)

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** As [C6611](C6611-rollback-leaves-an-answer-in-flight.md), with an app that makes no statements. The drain was a confirmed joint cause.

**Cause.** The moment before the repair was used only if it lacked nothing. Without statements it lacks something, so the last moment's answer stood.

**Fix.** That moment's answer stands, with its lacks, and the drain is no cause. **The answer is still incomplete.** Trusting changes that arrived long ago would complete it, and was built. It was left out, since completeness would then rest on a duration.

**Test.** `OtherMomentsTest.norDoesItWithoutStatements`. `andThatAnswerIsCompleteToo` is expected to fail.
