# W1320 to W1322: ten of 480 unused incidents had a wrong answer

**Found by** a model running `sim generate --count 480 --seed 27030000` on 8d13d32. Of 19,200 answers 31 were wrong. In all ten incidents several faults overlap.

| Id | Seeds, less 27030000 | How it shows |
|---|---|---|
| W1320 | 36, 84, 344, 431 | A confirmed answer that is right only if a rerun's writes came at other times. In 84 a full table is the symptom, and what filled it is no cause |
| W1321 | 222, 249, 460 | An observed share that is not the run's count: by 0.003 in the last two |
| W1322 | 44, 50, 257 | A late `began`, a trigger that began nothing, and a missing cause |

**Tests.** See each id's own entry.
