# Generated incidents that were still wrong

**Found by** a model reviewing release 0.1.0.

**How it showed.** In seed 88001230 the only cause came 3.1 s after the loss began. Seed 40007965 named a switch's death, and 14041461 left
out a deploy. Answers whose twins have equal records said `confirmed`.

**Cause.** In 88001230 a hidden bug took a route, and a second deploy then wrote over that key. Replay undid the second and trusted the rule
to bring the route back, though the record shows that it had not.

**Fix.** When a replay's changes all came after the loss began, the entries that it gives are also checked against the rules just before
those changes. Nothing in `context.untried` is ever confirmed. Seed 14041461 turned out to be a twin: its bug writes only to a dead switch,
and the records are equal without it.

**Tests.** `HardSeedsTest` (88001230, 40007965) and `UnseenBugsTest`, which compares the records of seven twins.

**Cost.** A few more reads for such answers. Not measured.

The check is skipped if the app has been deployed again since, as the bug may have gone. That version is then in `context.untried`.
