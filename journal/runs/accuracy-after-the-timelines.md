# Accuracy on unused seeds, after the timelines

Each seed was run once. The runs on drafts are in [guesses](../decisions/guesses.md#runs), [timelines](../decisions/class-timeline.md) and [drops](../decisions/whose-drops.md).

| Commit | Run | Answers | Wrong | Wrong incidents | Incomplete |
|---|---|--:|--:|--:|--:|
| 24acdda | `sim generate`, 240 from 77100000 | 9,600 | 23 | 4 | 6.3% |
| 1189756 | `sim generate`, 100 from 77200000 | 4,000 | 29 | 1 | 6.6% |
| 1189756 | 100 from 77200100 | 4,000 | 2 | 1 | 9.0% |
| 1189756 | 100 from 77200200 | 4,000 | 2 | 1 | 7.8% |
| 1189756 | Random filters, 3,000 from 9910000: `why` | 3,000 | 2 | 2 | 2.0% |
| 1189756 | `losses` | 3,000 | 0 | 0 | 0 |
| 1189756 | `impact` | 6,728 | 0 | 0 | 16.8% |

The first run was to have 300 seeds, and was stopped for newer code.

| Seed | Id | On 8018822 |
|---|---|---|
| 77100074, 77100197 | W290, W291 | As many wrong |
| 77100095, 77100107 | The trigger only. Right at 1189756 | It has no trigger |
| 77200075, 77200103 | W292, W293 | As many wrong |
| 77200297 | W294 | As many wrong |
| Filters 9910946, 9912694 | W295 | Not run |

So the random filters fell from 39 wrong in 3,000 to 2, on other seeds. `sim generate` has 5 wrong incidents in 540, the two triggers apart, against 5 in 240 and 6 in 242 before, on other seeds
and under a judge that has since changed. Incomplete answers rose from about 6% to 7.8%, and those of `impact` from 9% to 17%. Diagnosis grew from 30,800 lines to over 34,000: the new core is as long as the carving that it replaced.

## Where the judges are weaker

A model that wrote none of it read the changes.

- An observed share is now the counted one, and neither `SpellCheck` nor `Scorer` has the run's counts. Both allow the sampling error: 0.53 over 3 s in the first, and 0.23 in place of 0.02 for half of 1,000 packets a second over 10 s in the second. Only the filters' judge holds it exactly.
- `PairTruth` allows in an impact every change of the last step before a rise, and never requires the trigger.
- `MixedFiltersTest.straysThatVaryBlameNoRemoval` went from confirmed to incomplete, and one check of `AllowListTest` ignores further entries of `earlier`.
