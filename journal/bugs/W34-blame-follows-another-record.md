# Blame followed another record

**Found by** a model reviewing the design, and one testing on-call work.

**How it showed.** A cause cited by key resolved to a tuple with one more key field, and an innocent line was confirmed. A removal was
merged with an insertion of an hour before that had its revision, and the outage was `unexplained`.

**Cause.** `KeyFilter.exactly` ignores further fields, and the search took what it matched for one key's versions. Neighbouring records of
one line and revision were taken for one edit.

**Fix.** A `Query` for one key matches whole keys only, which covers states, versions and citations alike. One edit gives a key one value:
it may remove the old one first, and nothing else. So two insertions with one revision are two changes too.

**Tests.** `CauseSearchTest.aCitationByKeyIsNotOfALongerKey`, `aRemovalIsNotPartOfTheInsertionWhoseRevisionItBears` and `norIsAnEdit`.

**Cost.** None known.
