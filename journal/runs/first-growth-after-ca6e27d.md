# The first work after ca6e27d: known bugs, and the take-up

The known losses and wrong answers came first, and then the work of 0250e296. No new speed work was begun. **Half the on-call load does not hold, and [more questions fail than before](oncall-0b8f9ed.md).**

## What was done

| Part | State |
|---|---|
| Records | L1475, C1591, C9003, C9004, C1575, K11, K1, L23, L9024, C1547, and what can be mended of K5 and K12 |
| Causes | W1322, W1641, W1320, W1640, W1616, W1276, W1576, W1321, C1626, K10, N87, W9001, W9002, W9027, W9035, W9041, W9042, T33 |
| What an answer says | W9010 to W9016, W9019, W9020, C9009, C9018, C9037 |
| Adapters | N1300, N1220, C955, N9008, N9023, N9036, W9021, W9022 |
| Taken up | `incidents`, `watch`, `check`, likely causes and `store 7`, with W9030, N9031 to N9034, W9038, W414 and W461 |
| The judge was at fault | W9026, W9039, W9043; probably W9025 and W9029, whose first answers were not kept. C9040's wait is needed |
| No fix is possible | L30, L1100, K9, K20, N69 to N71, and the rest of K5, K12 and W1518. They are the manual's assumptions |
| New, and mended | W2100, W2200, W2400, W2401, W2900, C2300, C2500, and two slips in K1's fix |

Of 240 pinned incidents and 3,000 filters, no answer turned wrong. 27 turned incomplete and 2 complete, and 4 are no longer confirmed. T33's fix came later, and changed none of the first 120 incidents.

## Left

Items 2, 4 and 5 were [taken up afterwards](old-scripts-and-tightened-checks.md).

1. **C05 is worse.** No stream is freed, and [ended streams](../decisions/ended-streams.md) are still on the heap: 145 restarts of 6,000 devices fit, and not 1,000.
2. **Found by reading, with no test.** L9024: a node that is drained before anyone has found the split deletes a shorter version, and counts and packets are not compared. W9002: a sound entry that the faulty line itself made is still taken for part of the repair.
3. **`incidents`** does not list one host's last port (W9038), is incomplete for any incident of over 256 pairs (W414), and ran out of time on `lab frr` with three cores. Asking about every pair of a small incident costs more than the samples did, and was not timed.
4. **Checks to tighten,** from [the review](review-of-changed-judges.md) and [the last trial](given-up-changes-under-faults.md): the simulated operator trusts any advice of `status`; `resend_after_cut` lost its stagger; no test has revocations with unequal zones; `agents_in_faults` excuses too much; `sim generate` still calls W1320's two restated seeds wrong.
5. **Outside scripts.** Those that send a lone progress line need `after_seq`, those that feed FPM need `checks/port-to-listings`, and a test bed on several machines needs `cluster found`. Only some were run: 31 of 32 older scripts about answers passed, with the last outdated, and 12 of the 27 ordinary faults ran and passed.
6. **Not tried by anyone but their writers:** the fixes of T33, W2100, W2400 and W2401, the second slip of K1, the last restatement of `RealFrrTest`, and a real split on real processes. `experiments/waits/run` was not run.
7. The fixture of `store 7` is to be written at the release. The package `adapters.fpm` needs another name.

## CI

| Run | Failed | Cause |
|---|---|---|
| The seventeen patches | `BridgeTest` | Restated for N1220, as decided |
| With the code for older releases deleted | `GrpcAgentTest` | Its fake servers spoke only gRPC |
| With the take-up | `AnswersDuringSweepsTest`, `StoredDataTest` | Product bugs: C2500, and K1's fix refused old exports over HTTP |
| The same | `GateTest`, `RealFrrTest`, the list of known issues | An empty check is refused; N87's twin; T33 had no line |
| 50aa080 | `RealFrrTest`, further on | N87's doubt outlasts the repair, and the test waited for none |
| 460717e | `ChoiceOfNodeTest.noQuestionWaitsForAFailingNodeAgain*`, the only one of 5,669 tests | [C3000](../bugs/C3000-trial-copies-lack-headers.md) |

The fixes were not run alone again, but only together with the take-up.
