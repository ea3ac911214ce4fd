# W6353: a change after the window added a confirmed cause

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A deny on another path was lifted a second after the window. The same question then named a further joint cause.

**Cause.** To see past rerouting, the search looks a few seconds ahead, and undoes the later changes that the replay's rules read. A change that only the replayed packets meet is no such input.

**Fix.** Later changes behind the entries on a replay's way are undone too. It is a local mend: a change that was made earlier and arrives later is not undone.

**Test.** `OtherMomentsTest.aDenyThatIsLiftedAfterTheWindowAddsNoCause`.

**Cost.** Seven pinned answers take 17 to 207 more reads.
