# W6209: a line of 2025 "was added" today

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A pinned route had been committed long before `adapter config` first read the repository. `why` said that its author had added it at the time of that reading.

**Cause.** Only `changes` looked for the `first_look` record.

**Fix.** Both use `FirstLooks`. Such a cause has the change `found`, and reads "was already there".

**Test.** `DetailsTest.aLineOfTheFirstReadingWasNotAddedThen`.

**Cost.** One more read for an answer that names a line, which a node has in memory. `change` has a third value.
