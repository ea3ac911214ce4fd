# T5800: `RealFrrTest` asked questions inside the 10 s that a prompt save has

**Found by** CI at 55cf342, on 12 cores with a load average of about 90. In `aLineThatIsNotInTheFilesIsNotGuessedAtUntilItIsCommitted`, the answer named the committed line and stayed incomplete.

**Cause.** The test typed a line, waited for an answer about its loss, committed the line, and demanded a complete answer. The commit was recorded 12.9 s after the loss began.
Beyond 10 s (`Durations.PROMPT_SAVE`) that answer must be incomplete, as [N87](N87-line-written-during-an-outage.md) and docs/frr.md say. The product was right.

**Where the time went.** The adapter had recorded the missing route after 0.5 s. But the test's first question comes before the loss, so it is about the previous test's repaired fault, which is slow ([C1305](C1305-a-question-about-real-routers-timed-out.md)).
On CI's records and jars, on busy cores, such a `why` took 8.3 s, and 17.5 s on a cold node. Those about the new loss took about 2 s, with the command's start.
That this filled CI's 12.9 s is an inference, since a failure lists only its last five questions. These questions were not timed on f3c83a8.

**The fix.** The test is now two, which keep every assertion.

| Test | Steps | Demands |
|---|---|---|
| `aLineThatIsNotInTheFiles*` | Type, ask, commit at whatever time, ask | No guess before the commit. After it, that line and no other, unconfirmed |
| `aLineThatIsCommittedJustAfterItWasTyped*` | Type, wait for the record of the missing route, commit, ask | That line alone, complete and unconfirmed. After the repair, only the doubt about a late save |

Both pass at a load average of about 100, and with a pause of 13 s put before the first one's commit.

**What stays.** The second test must read one device's records and commit within 10 s. Every rollout on real routers has the same limit between saving and applying.

**Not taken.** Demanding a complete answer only if the commit was prompt. A busy machine would then never check it.

**Cost.** One more outage in the class.
