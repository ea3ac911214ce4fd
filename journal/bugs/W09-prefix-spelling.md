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

**The rest: an IPv4 network that is removed before the window with host bits set,** as `10.0.2.1/24`. Nothing in the entry told the reader to look for removals.
A select now finds such a removal itself, beside the entry that it may have ended (`Read.Select.withRespelled`), and `Spellings` then reads the key's history as for any two spellings.
The index has always given an address that is stored as text a second posting, so these rows are found in stored data too. A stream remembers whether it has any.

| Rejected | Why |
|---|---|
| A read of all removals after every select of routes | It opens every version of the rack's routes. At 5 µs each, a route that changed once a minute for a day costs over a second on 186 switches |
| Keeping respelled removals in the live sets | Those that are already stored lack them |

Its tests are `SpellingTest.soDoesOneWithHostBitsBeforeTheWindow`, which was expected to fail, and `StateHistoryPropertyTest.findsARemovalInAnotherSpellingHoweverOld`, which was written with the fix.
It costs each select of a switch's table a scan of at most 2,048 postings for each address field; not measured. No format changed. A node of 0.1.0 that serves the read does not find the removal.
