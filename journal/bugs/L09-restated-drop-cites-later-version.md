# L09: a restated change cited a later version of a key

**Found by** a model reviewing release 0.1.0.

**How it showed.** Under `DROP`, `explain` named acl.conf:99 as complete, for an entry that line 12 had caused.

**Cause.** A cause by key means the version at the citing record's time, and a dropped change is written again later.

**Fix.** The agent remembers the gap's id in place of such a cause, so an answer that needs it is incomplete. Causes by id are kept.

**Test.** `LedgerTest#aRestatedChangeCitesItsGapWhereAKeyWouldNowMeanALaterVersion`.

**Cost.** Such an answer is incomplete even if the key did not change meanwhile.

Writing the change with its first time would keep the cause, but a stream's times never go back, and gap records and templates are written in between. Storing that time with the cause needs a new format of entries, which old recorders refuse.
