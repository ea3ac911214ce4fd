# W1641: without statements, an earlier change is blamed just after a later one (open)

**Found by** a model running 45 unused incidents from seed 27061000 with `--without-statements`, at 1259b67. It was the one wrong answer of 1,800.

**How it shows.** Seed 27061004, asked afterwards about second 3.6055, blames c1 for a dead next hop that c2 caused.

**Not fixed, and the cause was not traced,** for lack of time. It may be of W1320's kind. Earlier commits were not run.

**Test.** Its script in checks/known-bugs is expected to fail.
