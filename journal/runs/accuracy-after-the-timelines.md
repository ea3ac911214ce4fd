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

## After the next fixes

| Run | Commit | Wrong | Incomplete |
|---|---|--:|--:|
| `sim generate`, 100 from 94200000: 4,000 answers | e448237e | 10, in 2 incidents (W391, W392) | 245 |
| The next 100 | e448237e | 18, in 2 (W392, W393) | 208 |
| Filters, 3,000 from 9420000: `why` | 55fb756c | 8 | 105 |
| The same seeds, by that commit's own judge | a7a8fd4 | 3 | 105 |
| Their `impact`: 6,759 answers | 55fb756c | 3 | 1,155 |
| The same | a7a8fd4 | 0 | 1,154 |

**On the filters the fixes did more harm than good.** Two of the old three histories are now right, and eight others are wrong (W390). One of those, 9420750, fails a check that the old judge lacked.
All eight were already wrong at 0361255e. Which rule broke them has not been traced. The fixes had been checked on 500 and 1,000 seeds, too few for a rate of 3 in 1,000.

Two runs of `sim generate`, 30 seeds from 93100000 and 300 from 94200000, were stopped unfinished. The one stack sample of a stuck run was in the judge's new count of shares, which went through all intervals for each second of a fault. It now makes one pass.

## After replay decides the split

[These](../bugs/outages-that-fit-no-relation.md) and [these](../bugs/slow-repairs.md) are the fixes. Each run was on a draft of its commit, with an earlier tracer and search.

| Run | Commit | Wrong | Incomplete |
|---|---|--:|--:|
| Filters, 3,000 from 12000000: `why` | 9503f8d8 | 3 (W405 twice, W406) | 86 |
| Their `impact`: 6,761 answers | 9503f8d8 | 0 | 1,133 |
| Filters, 3,000 from 12003000: `why` | ac2195cc | 1 (W405) | 87 |
| Their `impact`: 6,763 answers | ac2195cc | 0 | 1,126 |
| `sim generate`, 120 from 121000000: 4,800 answers | 0715448a | 59, in 6 incidents (W407, W408, W409, and three by the judge's error) | 218 |
| 30 from 93100000: 1,200 answers | ac2195cc | 14, in 1 (W410) | 54 |

All four histories, and six of the seven incidents, were asked of 1c5b57d too and are wrong there. The seventh, 121000117, was not.
The run from 93100000 that had been stopped takes 6 minutes on one core.
50 seeds from 94200200 were stopped after 10 minutes on one core, in seed 94200205. All three stack samples were in the product, in different steps of its replays for other timings. That is slow work and no deadlock: each search may take a minute.

## After the faster tracer and search (b93bdad8)

`sim generate`, 200 from 133000000 in four runs of 50: 19 of 8,000 answers wrong, in 3 incidents (W411 to W413), and 504 incomplete. 1c5b57d gives as many wrong answers on each of the three.
Filters, 3,000 from 13300000: none wrong; 90 of 3,000 answers of `why` incomplete, and 1,076 of 6,660 of `impact`.
