# Undos that a loss does not need (W210, W221, W230, W262, W270, W290, W291, W293, W294, W300, W301, T22)

**The guess** was that the search for sets was at fault, and that one rule would replace it: the causes are the members of the smallest sets whose undoing delivers the lost headers.
So I printed every replay of each case beside the judge's reruns. Wherever I looked the search had found the right set. Code around it then added to that set, or asked it about the wrong packets or time. In four cases the judge was wrong.

**The rule.** Nothing is added to the smallest set, and the set is that of the packets in use, at the moment.

| Id | What happened | Now |
|---|---|---|
| W221 | `WhatBeganIt` joined every recent change to a smallest set of two or more | That branch is deleted. No test needed it |
| W290 | It put two recent faults in place of the one old rewrite, though the second fault took only packets that were lost anyway | Each line must have begun a part of the loss, as `docs/answers.md` said |
| W210 | Its set was never reduced. The search's own reduction made one pass, and so kept an undo that only offsets another | One reduction for both, until every undo is needed |
| W270 | A removed permit was joined to a deny that alone ends the loss, as `each_sufficient` | It is joined only where no one undo is enough. The answer is about the newer outage, whose causes are `joint`, and the older is in `earlier` |
| W262 | A replay had to deliver all of a class that was in use | A denied part that the recorded packets show to be unused need not come back. With counts alone both denies are still named, since either may be in use |
| W291 | To see what rerouting does, the search ran again 0.3 s later, when a link had come back, and credited an undo with that | A proof at the later time must hold with the later changes undone too |
| W300 | A harmless write and the fault's reached one entry in one instant. The trigger's test gave the entry its last version along with the first record | Each record brings its own version |
| W301 | A deny of another port came in the same instant, and was taken for the trigger | Only the outage's own headers count |

**W270 had three options.** Naming the deny alone follows the definition, and hides the removal that took half the traffic. Calling both `joint` is false for the strays. Splitting the outages makes every field true, so I chose that.
My first split applied only to an added deny, and filter seed 1359 showed that a removed wide permit above a narrow one is the same case.
My first test for W290 took each edit alone, and seed 6767 showed that an edit and the later removal of its line are undone together.

## Where the judge was wrong

| Id | The documents | The judge | Now |
|---|---|---|---|
| W230 | "Every write that was really made, and is still made, comes when it did" | The old link led only to a dead switch. Without its failure, a rerouting flushed the switch's queue, and a shutdown and its repair cancelled out. The run "without delays" that should have restored those writes still had staged rollouts | It has none |
| W293 | A leak that another change ended in time is a transient if rerouting came in time anyway | Without the full table, packets met a dead switch for 0.18 s. It allowed that only if the leak began with the failure | Also if it ends at the failed part. This is looser: such a leak may go either way |
| W294 | A transient is caused by a failure alone | One write carried a rerouting and a rack's move. The move made the loop | A leak is a fault if a rerun without the line lacks it. This is stricter |
| T22 | A share is counted since the tables last changed that loss | It began again when other headers' outage at the same place ended | It may begin at either. This is looser |

## Unused seeds

Each ran once, on drafts from before W301's fix.

| Run | Answers | Wrong | Incomplete |
|---|--:|--:|--:|
| `sim generate`, 45 from 81000000 | 1,800 | 0 | 7.5% |
| 60 from 81000045 | 2,400 | 0 | 10.3% |
| Random filters, 500 from 8100000: `why` | 500 | 1, W302 | 2.4% |
| `losses` | 500 | 0 | 0 |
| `impact` | 1,158 | 1, W301 | 17.7% |

Both are wrong at a7a8fd4 too. W302 is open: the choice of outages follows `docs/diagnosis.md`, which passes over only a deny that drops nothing, and not a discard route.
Together 9.1% of `sim generate`'s answers are incomplete, over the goal of 8%. Three seeds with 65 of those 383 (81000048, 81000077, 81000087) have just as many at a7a8fd4. The others were not compared.
