# The truth of questions that nobody wrote

## The problem

A scenario gives the truth of its scripted questions only. Tallgrass adds about 14,000 load questions
and a storm of 500. Healthy ones need pairs that no incident touches, and a storm needs different pairs that
one incident hits. A wrong truth fails a run as surely as a wrong answer.

## Options

| Option | Why not |
|---|---|
| Ask diagnosis | It would mark its own work |
| Note which pairs lost packets | A quiet pair can miss a loss on 1 path in 176, and a storm's pairs need not send at all |
| Probe the simulated tables on every branch | Exact, but the work falls inside the timed run, and the schedule would depend on timing |
| Work it out from the file | Chosen |

None of the first three was built. Each change has a footprint: source racks, destination racks and the switches
where it acts, erring toward too wide. A healthy pair lies outside all of them and keeps a path when every
failure in the file happens at once. A storm's pairs meet the incident's changes where the scripted pair
does, and nothing else. The whole schedule is then a function of the seed, drawn before the run.

## The price

A `rewrite` bug is arbitrary text and has no footprint. While one is in force, load questions are
checked for completeness, closure and repeatability, but not for their verdict.

Decoys of the storm's own incident have to be ignored. Tallgrass flaps a link in the destination's pod,
whose footprint covers every pair that the storm could ask about.
