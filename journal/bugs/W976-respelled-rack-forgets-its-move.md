# W976: a rack whose prefix is respelled forgets its move

**Found by** a model testing answers across changes of the inventory. [Racks over time](../decisions/racks-over-time.md) caused it, and no release had it.

**How it showed.** A rack was denied, moved, and then recorded again as 10.0.1.1/24. Its 4,000 lost packets gave a complete `no_fault`.

**Cause.** A listing is joined from several keys, but its moves came from the last key alone.

**Fix.** They come from all the keys that it was joined from.

**Test.** `InventoryChangesTest.aPrefixInAnotherSpellingKeepsItsMoves`, which failed before.

**Cost.** No further read.
