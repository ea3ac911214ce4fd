# N1220: a held removal of a flow was never recorded

**Found by** a model testing the clients and connectors.

**How it showed.** An edited flow was deleted, and added 0.8 s later. A ping was lost in between, and `trace` delivered.

**Cause.** A removal waits up to a second for its origin. It was dropped if the key came back, and otherwise dated when the wait ended.

**Fix.** It keeps its place and time, and later records wait behind it (`HeldRecords`). A port's change ends the wait. Any other record that goes past it leaves a gap.

**Rejected.** Recording it at once without an origin. The loss in every delete-then-add deploy would then begin with an unrecorded change.

**Test.** `OriginsTest.aRemovalThatWaitsForTheRestOfItsFileIsDatedWhenItWasHeard`.

**Cost.** A switch's records may wait a second, as its marks already did.
