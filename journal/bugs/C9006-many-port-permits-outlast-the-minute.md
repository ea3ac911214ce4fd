# C9006: `why` over a thousand permits timed out

**Found by** a model that tried large configurations.

**How it showed.** A rollout gave one switch 1,000 permits of one port each, half a second apart, and then another switch denied the rack. `why` gave a 503 after 60 s.

**Cause.** The work grew with the cube of the permits. Each step of the rollout was traced, each trace had a part for each port, and each part's run decoded, sorted and tested every row. The ports were also split off one at a time.

**Fix.** The parts of one switch share what a look found (`FoundRows`), and each gets only the rows for its own port or for any. Ports that follow each other are split off at once. The parts, their order and their shares are as before.

**Result.** In one process on a busy machine, 250 permits had taken 5.6 s of CPU. Now 1,000 take 5.7 s.

**What is left.** The square: every step still decides every port. Ending that would take a trace of only the headers that a step touches. Over 1,024 parts an answer is `too_large`, as before.

**Test.** `ManyPermitsTest`.
