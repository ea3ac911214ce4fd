# W620: a table in memory hid an entry that has no `dst`

**Found by** a model testing the index and the feed. A switch had over eight rewrites, one without `dst`. The first answer said `unmodelled`, and later ones were a complete `no_fault`.

**Cause.** `KeyFilter.matches` lets such an entry overlap anything. `KeyIndex`, which narrows a copied table before that test, left out keys that lack the field.

**The fix.** They are candidates of every look-up by overlap, so `matches` alone decides. It costs nothing to speak of.

**Test.** `CopyOrStoreTest` adds and removes such a rewrite among ten others, and compares each select with the store's.
