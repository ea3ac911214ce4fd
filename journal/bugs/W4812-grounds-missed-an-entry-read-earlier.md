# W4812: a judged outage could miss an entry that had been read earlier

**Found by** reading, in the review that found [W4811](W4811-a-rule-that-reads-a-switchs-table.md). No wrong answer was shown.

**Cause.** `Grounds` counts a switch's entries only while candidates are explored, and `RecordedState` noted a key only at its first read. An entry that was first read elsewhere, and then used in the exploring, was never checked for a later asker.

**Fix.** Every use notes the key. No pinned answer or count changed.

**Test.** `GroundsTest`. It was not run without the fix.
