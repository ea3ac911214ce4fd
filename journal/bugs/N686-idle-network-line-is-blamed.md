# N686: a line that never announced the route is a confirmed cause

**Found by** a model testing the adapters on FRR.

**How it showed.** `network P route-map M`, whose map refused P, was one of two causes to "undo any one" of. With it put back, 16 of 16 pings were still lost.

**Cause.** `ConfigReader` accepted words and dropped them, and only an unknown `match` made a removal `untried`.

**Fix.** Skipped words go into the statement's field `unmodelled`. The removal of such a statement is `untried`, as is that of a permit or redistribution whose map has a `set`, `call` or jump.

**Test.** `BeyondTheRulesTest.anOriginWhosePolicyIsNotModelledIsNoSureRepair`, and `EveryWordTest`, which changes and removes each word of a file.

**Cost.** Such lines look edited once after the upgrade.
