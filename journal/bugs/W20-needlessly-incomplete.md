# Needlessly incomplete answers

**Found by** a model reviewing release 0.1.0.

**How it showed.** A busy day was `too_large`. An app that had no bearing made answers incomplete. Seed 810117 of `RandomCausesTest` fails.
Twenty IPv6 host entries on one switch make a pair `too_large`.

**Cause.** The search doubted any app with a hidden bug or a gap, wherever it wrote. The tracer halves a header space until each entry
covers all of a part or none, so one IPv6 host makes 64 parts.

**Fix.** The rebuilt search names a device only if a deciding replay rests on it. The busy day and both unrelated apps now get complete,
right answers.

Seed 810117 is rightly incomplete, and names the right causes. One cure counts on a rule that is known to be broken, for keys that it has
never been asked for, and the causes differ with what it does there. No record says which.

Raising the limit on parts for IPv6 came first, and covered about sixty hosts. A header space's addresses are now a prefix with holes (`AddressSet`). A switch splits
it into each entry's prefix and the rest, so a host makes one part, and what many hosts leave travels on as one. The rules still see a plain prefix: an entry inside a hole
does not contain it, which is the right result. The simulator's cache of classes takes the widest plain prefix around its packet.

**Tests.** `scenarios/tricky/bystanders.yaml` and `CausesTest.anAppThatCouldNotMatterMayBeSilent`. The busy day is too slow for a test, and was
played by hand. `ManyHostsTest` and `SpellsTest.whatManyHostEntriesLeaveIsTracedOnAsOne`, of which the second was not run before the fix. `AddressSetTest` checks the sets against bitmaps.

**Cost.** Work grows with the square of the entries at one switch: 100 denied hosts took 0.4 s and 1,000 took 8 s, on busy cores. `loss.headers` lists exceptions where
plain prefixes would be over 1,024.
