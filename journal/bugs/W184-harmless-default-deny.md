# W184: a harmless default deny claims a quarantine's drops

**Found by** a model testing the fixes to filters.

**How it shows.** A switch permits the only ports in use, and denies one host. A default deny follows, and drops nothing. `why` confirms it, with `grew`, and its complete `impact` has 30,089 packets. It is the rest of W149 and W151.

**Cause.** By reading, `ChangeLeaks.isNarrow` looks at the entry, which for a default deny matches everything. So nothing asks whether the drops rose.

**Fixed** with [its kind](one-drop-counter.md).

**Test.** `MixedFiltersTest.aHarmlessDefaultDenyGetsNoneOfAQuarantinesDrops` failed before.
