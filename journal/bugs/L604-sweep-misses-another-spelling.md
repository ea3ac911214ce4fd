# L604: a sweep removed a cause that was cited in another spelling

**Found by** a model testing the sweeps and the store.

**How it showed.** A kept entry cited `10.0.3.1`, which was recorded as `10.0.3.1/32`. After a sweep `explain` said `expired`, or was complete with an older version.

**Cause.** The mark resolved the key as it was written, and questions the plain one.

**Fix.** The mark resolves citations through `Spellings` and `Ancestry`, as questions do (`CitedVersions`).

**Tests.** `SweptAnswersTest.aCauseStaysHoweverItIsSpelled`.

**Cost.** See [the decision](../decisions/what-a-citation-keeps.md).
