# What `why` answers after the fixes, beside ca6e27d9

A model that wrote none of the fixes ran this on 0b8f9edc. It found one regression, [W2200](../bugs/W2200-way-back-made-whole-answers-incomplete.md), and no complete wrong answer or exception.
The first two rows were run again with that fix.

| Run | Result |
|---|---|
| 122 hand-written histories, on both releases: a switch that only replies pass lags, dies, restarts or is unmodelled (90); up to 3,000 flaps (11); a virtual IP's backend changes (12); the outside and a VRF (9) | 8 newly incomplete, and 2 after the fix. Both are meant: only a lagging switch's old tables show lost replies, and two addresses of the outside. Verdict, missing devices and number of causes were compared, and not times or shares |
| oncall.yaml in virtual time: 288 racks, 30 extra incidents, less load, no recorder faults | 855 questions, none wrong or incomplete. 347 had no loss, 88 one that was over, and 9 a loss on the way back |
| C9018's scenario in virtual time | 5 of 5 right |
| `why --from` on five files that ca6e27d9 saved | All open. None is diagnosed again, not even an open loss: each shows its saved answer, and says so |
| The scripts of W9001, W9002, W9035 and C9009 | Pass |
| 32 older scripts, W740 to W804 | 31 pass, and W788's is outdated |
| The oracles from seed 770000: flow tables, programs (3 variants) and histories (5 variants) | 255, 198 and 135 questions. None wrong, and 4 of the programs' incomplete. They were not run on ca6e27d9 |

The first small oncall.yaml had six answers scored wrong. The mistake was the tester's: with smaller pods, the source no longer passed the faulty switches.

**Outdated by `after_seq`.** The scripts of C9009 and W788, `random_programs.py`, and `fabric.py` under `random_histories.py`. All but W788's ran as copies that send it.

## The changed tests

These verdicts come from reading the changes beside the promises. No seed was traced again.

| Test | Verdict |
|---|---|
| W1640, `RandomFiltersTest` | As strict as P118. It demands the one confirmed cause, shows that undoing the edit leaves a loss, and allows the judge one complaint |
| W1320, two seeds in `HardMomentsTest` | Strict: the cause, place, share and beginning, and no other complaint. `sim generate` still calls both wrong |
| W1321, `JudgeTest` | Weaker than before, and as strict as docs/traffic.md: the exact count of one stretch. P125 alone does not say which stretch |
| N87's twin, `FabricTest` | As strict as P119 allows: the one cause, complete, unconfirmed, and the reason given |
| `SkewedClocksTest` | P131 allows it, and it demands the exact cause, `possible` and `missing`. But a clock that is 50 ms slow now makes a citation by key incomplete, where ca6e27d9 was right and complete |
| `Scorer` (W9025) | Sound. The bound on chance is wider for a short count, but the share must still be the run's own count |
| `Transients`, `RepeatedRefusals` | The first excuses fewer leaks. The second only repeats a refusal that really happened, with the same next hops |

## Not run

oncall.yaml at full size or with recorder faults; a switch of the way back whose recorder is unreachable; the page; the 14 other older scripts; `compare.py`; all of `scripts/test`.
