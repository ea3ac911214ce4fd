# W09: an entry in another spelling was ignored

**Found by** a model reviewing release 0.1.0.

**How it showed.** `2001:DB8:` gave `unexplained`, and a removal in another spelling removed nothing. An unknown action, table or field gave `no_fault`.

**Cause.** A prefix that is not in canonical form is stored as text, and keys were compared as stored.

**Fix.** Diagnosis reads through `Spellings`, which gives every prefix its plain form and lets a version in one spelling follow that in another. A `KeyFilter` for a prefix matches every spelling; the index already
held them. Proofs show records as written. Entries that are not understood make an answer `unmodelled` (`EntryCheck`).

At first only `why` and the lists of pairs did so. `tuples`, `explain`, `packets` and the traffic chart now do too: they had shown a removed entry as live, and missed the switches behind it.

**Test.** `SpellingTest`, `FeedsTest.anEntryThatIsNotUnderstoodIsNotHarmless`.

**Cost.** A select that finds an IPv6 or host entry is followed by one for removals; not measured. No format changed.

Making spellings one key in the store was rejected: live sets and sweeps fingerprint a key's stored bytes. Rewriting them at intake would have left a stored key that its own writer's next removal no longer matched.

**Still open.** A plain IPv4 network that is removed before the window with host bits set, as `10.0.2.1/24`. `SpellingTest.soDoesOneWithHostBitsBeforeTheWindow` is expected to fail.
Finding it takes a read of removals after every select of routes. Such a read cannot use a live set and opens every version, so it was judged too dear for every IPv4 question, without being measured.
A store that kept respelled removals in its live sets would find them at no cost, but that changes what a select means to older nodes.
