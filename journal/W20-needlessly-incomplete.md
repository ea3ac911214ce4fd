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

The limit on parts is now four times as high for IPv6, which covers twenty hosts and
about sixty. **Still open:** more than that. A real fix needs a header space that can be a prefix without some of its parts.

**Tests.** `scenarios/tricky/bystanders.yaml` and `CausesTest.anAppThatCouldNotMatterMayBeSilent`. The busy day is too slow for a test, and was
played by hand. `ManyHostsTest`, whose case of a hundred is expected to fail.

**Cost.** None.
