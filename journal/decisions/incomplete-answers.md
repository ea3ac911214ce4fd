# Why answers are incomplete

The goal is 1%. To see what stands in the way, each incomplete answer was tagged with the check that made it so, and its best guess was graded as if it had been complete.
A group whose guesses are sometimes wrong has a real doubt. One whose guesses were all right may still have one.

## Generated incidents

`sim generate --count 120 --seed 94000000`, on 8bb561c, gave 307 incomplete answers of 4,800 (6.4%).

| Why | Answers | Wrong guesses | Do the records decide? |
|---|--:|--:|---|
| A replay comes out otherwise if a change that the statements do not yet cover had, or had not, arrived | 120 | 19 | No. The fault hides that change, so no entry shows when it came: see [other timings](other-timings.md) |
| A restart lost a second or two of counts, at a rack's switch or where packets ended | 47 | 0 | No. A silent loss in that second leaves the same records. The generator makes none so short, but a network can |
| A live question, under 5 s after a failure or after recording began | 47 | 6 | No. Whether rerouting comes in time is still in the future. The same moment is decided when it is asked afterwards |
| A bug and a failure under 5 s old must both be undone | 30 | 0 | Perhaps: see below |
| An app has yet to react, and runs a version that may never do so | 16 | 0 | No, until the output or the statement comes |
| An undeclared bug may reach further than was seen | 26, in one incident | 0 | Not examined |
| Others in flight | 21 | 0 | Not examined |

The first three alone are 4.5% of all answers. The moments are chosen half a millisecond from a step, on networks with delays of up to a minute, so 1% cannot be reached on them without guessing.

**Left to try.** The fourth doubt is that the bug keeps routing from reacting, and it lasts 5 s whatever has been stated. Where every app has stated that it has acted on the failure, it could end sooner. That would gain at most 0.6%, and was not built.

## Random rule programs

The checker's 60 programs from seed 5000, in seven variants, gave 148 incomplete answers of 3,007, and none wrong. Release 0.1.0 called such answers complete, which is why it had more that were right and complete, and also wrong ones.

| Why | Answers | Wrong guesses | Do the records decide? |
|---|--:|--:|---|
| The apps make no statements, and a second change is hidden by the first | 85 | 0 | No: see [W66](../bugs/W66-hidden-change-without-statements.md), whose two ways of deciding both gave wrong answers. The checker's changes always arrive within 5 ms, which no record says |
| The apps declare no rules, and a new tuple or a changed sum may alter what an undo puts back | 63 | 15, and 6 had none | No. Citations do not say what had to be absent |

**Left to try.** In some of the first group an undo revives a dead switch. With statements, the next switch on the way speaks for what it would have heard. That switch's own entries might do so too. It was not built.
