# The check of all 89 promises at 24b161f

A model that wrote none of the product ran [the check](../../checks/promises/README.md) at 24b161f, with seed 60613. **19 promises were broken, 66 held and 4 were not exercised.**
Of 585,244 acknowledged records that were audited none was missing, and all 1.1 million of a flood were kept. The simulator got no wrong answer.

The ten phases under load had 12 cores to themselves, on a machine of 32 whose load average reached 116. The phases that were added for this run, and `adapters`, `commands` and `releases`,
ran afterwards on 10 shared cores. The three extra phases are not counted.

## Broken

| Promise | Cases | Explained by |
|---|---|---|
| P25 | 110 of 120 saved files | W60: evidence with a gap or a restart in it could not be read |
| P28, P30, P32, P33, P37, P74 | 27 questions | W61: a route that was removed under 5 s before the end of old history is `lagging` |
| P28, P30, P35 | 43 timed questions, and 62 answers in all | [W48](../bugs/W48-young-window-about-an-old-line.md) |
| P81 | 60 questions | [C11](../bugs/C11-progress-refused-after-restart.md) |
| P29, P32 | 44 waits of 1.0 to 3.7 s | All but one came in a cluster's first minute, when its code is cold. The other took 1.1 s, in a rolling restart. The busy machine may have added to them |
| P4, P16 | 1 | L39: after a restore, a feed with a quiet device could not be sent again |
| P12, P42 | 1 | L42: hosts that a restore left out served a part of the backup as whole |
| P40 | 1 | C39: a backup failed when an old incarnation was freed meanwhile |
| P10, P34 | 1 | A sweep between two pages of a backup made the restored cluster name an older cause |
| P31, P69 | 2 | C47: records that no later mark follows never expire. With marks, both cases recover |

**Not exercised:** P82 needs many machines, P84 a fault that only the working flow explains, P85 sFlow and captures, and P86 a browser.

**Held** means held in this check. W61 should break P41 too, but no repeated question met it.

## Three phases again, at f6a73d5

With seed 77411, after the fixes of W60 and W61: `crashes` and `retention` on the 12 cores, and `storm_retention` on the shared ones. P25, P31 and P32 held.

| Still broken | Explained by |
|---|---|
| P28, P30, P35 | W48 |
| P29 | Two questions of up to 1.4 s as `crashes` began, and five waits of up to 2.7 s before the storm, at a load average of 140 |
| P35, in the storm | A gap record went with its freed incarnation, although gaps are to stay. It was the only one missing of 154,041 acknowledged records |

## What the partial run left open

- **P31 and P32 after all nodes are killed.** All five were up and ready after 49 s, and each restarted node within 60 s. On busy cores a node waits 40 s before `/ready`, as
  documented, which leaves a starved machine little of the 60 s.
- **P56.** All 137 spans of 0.1.0's `traffic` come back the same. The reply has gained the two that the window's edges cut, which is the fix of [W28](../bugs/W28-false-figures.md).

## Corrections to the checkers

No promise was changed. A second model read the changes and agreed with all eight. It found that two other checks of P60 then passed without testing their claim, since a fabric without probes never gives `no_fault`. They now want a loss, or a reason other than `unmodelled`, and have not been run since. The checkers as they were also called P20, P22, P56, P58, P60, P67 and P71 broken, and P10 in nine more cases.

| Promise | The checker | Why that was wrong | It now |
|---|---|---|---|
| P10 | Wanted no root for a key that the current incarnation never held | Since [W22](../bugs/W22-explain-and-evidence.md), `explain` shows the key's removal in an earlier one, which is true | Requires that very removal |
| P20 | Took a 503 from an emptied zone's node for another answer | P3 requires that 503. It was already excused under other faults | Excuses it there too |
| P22 | Allowed an unknown `began` after a restart, but not if a repair was also under way | The gap hides the beginning either way | Allows it in the same span after a restart |
| P56 | Wanted exactly 0.1.0's spans | See above | Passes over a new span only if an edge cuts it |
| P58 | Looked for the lines `one` and `two` by their text | Unknown words are now masked, as P59 needs | Gives `--no-secrets-in` for that file, and not for the one with secrets |
| P60 | Wanted a complete answer about a calm fabric without probes | Those are now `unmodelled`, so that unseen faults are not denied | Accepts that reason alone, with the true causes. The labs, which have probes, must still be complete |
| P67 | Wanted the first `flush` after two lost disks to be true | Records were lost, so P61 requires false | Requires false, and then true |
| P71 | Took status 400 for a fault when `export` named a device that had sent nothing yet | The request was wrong | Allows it until the device's first acknowledgement |
