# W135: a new permit hid a removed one

**Found by** a model testing the answers, and one testing allow-lists.

**How it showed.** A permit went before the window, and another was added in it, or in the same commit and was later removed. The answer was `never_worked`, by the default deny.

**Cause.** The new port was a spell that had ended, which satisfied the search for a split. A port that was opened and shut again allowed no split at all.

**Fix.** [W130](W130-half-a-repair.md)'s longer walk. Ports that are let through for the first time join the standing loss, if they would hide an outage. So, as a last resort, do those that were shut again by the same entries.

Without that last condition, a new deny of such a port vanished into the standing loss.

**Tests.** `AllowListEditsTest.aNewPermitNeitherHidesARemovedOneNorEndsAnOutage` and `aCommitThatAddsOnePermitAndRemovesAnotherIsACause`, seen to fail without the fix.

**Cost.** As W130's.
