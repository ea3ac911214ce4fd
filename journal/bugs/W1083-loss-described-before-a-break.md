# W1083: a loss was described as it was before a time with only transients

**Found by** a model running generated incidents.

**How it showed.** Seed 27010948, moment 12. A rack's switch came back, and slow routing then withdrew its routes for 2 s. The answer gave half the packets at a dead next hop, beside a failing path with no route.

**Cause.** A transient bridged the two. `Spell.ending` looked for the repair's first effect in all of the spell.

**Fix.** It looks in the spell's last unbroken run of leaks.

**Test.** `HardMomentsTest`, that seed.

**Cost.** None.
