# W1641: without statements, an earlier change is blamed just after a later one

**Found by** a model running 45 unused incidents from seed 27061000 with `--without-statements`, at 1259b67. It was the one wrong answer of 1,800.

**How it shows.** Seed 27061004, asked afterwards about second 3.6055, blames c1 for a dead next hop that c2 caused.

**Cause.** A loss that is being routed around is also explained at the later moment when that is done. Another link had come back by then, so an undo worked there that does nothing at the moment asked about.

**Fix.** If a cause that only the later moment has delivers by a port that came up in between, `Incidents` keeps the first moment's findings, and the answer is `in_flight`.

**Test.** `HardMomentsTest.theAnswerIsNotWrong`, with this seed. It failed before. **Cost.** That answer is incomplete.
