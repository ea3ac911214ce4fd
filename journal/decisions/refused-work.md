# The work that CI refused is in the history, and not in the tree

**The problem.** CI refused two submissions after 1c5b57d. They were mostly features and speed work, and had wrong answers of their own.
The work that followed was to fix bugs only, and every known bug had been shown on 1c5b57d.

| Option | For | Against |
|---|---|---|
| Mend it until CI passes | Keeps its features, and a median wait of about 0.1 s on oncall.yaml | 847 changed files under a hundred repros that nobody had run on them. Eleven wrong answers listed, and more not |
| Drop it | Simple | Loses it |
| **Merge its history without its files** | Loses nothing, and the repros stay valid | Whoever takes it up must merge it by hand with the fixes since |

**Where it is.** Commit 0250e296, whose parent is 1c5b57d. `git diff 1c5b57d 0250e296` shows it. Its own small commits did not survive.

**What it holds.**

- Features: `incidents`, `check` of a proposed change, `watch`, likely causes on real routers, and probes that trace their paths.
- Speed: tracing once for alike switches, flat batches, quicker catching up, an archive of old counts, and a client that keeps a failed node on probation.
- One promise checker in place of two, a rewritten manual, and 25 journal entries.

**Its known bugs.** Its docs/known-issues.md lists W400, W405, W410 to W414, W461, W510, T32 and T33. These are not listed there, and their fixes and tests are lost:

| Id | What happens |
|---|---|
| W500 | `why` never ends on seed 94200205. `BeforeRepairs.beforeAll` must step back before each sign only once |
| W520 | A replica that copied a claim without its token refuses the claim when it is sent again |
| C115 | A returned node copies no faster than it falls behind, so a later pause of another stalls writes. This is K26 |
| C120 | `cluster down` says "Stopped" beside a paused node |
| | The share of `sim generate --seed 1000150000043 --moment 13` is wrong, and a recorder test once ran out of heap |

**Why CI refused it.** The first time, `TestBedTest` and `DemoTest` met [W490](../bugs/W490-index-denied-a-switchs-routes.md), whose cause came with that work. The second time,
`ChoiceOfNodeTest.noQuestionWaitsForAFailingNodeAgainUntilItHasAnsweredCopies` timed out. Neither that test nor `Probation`, which it tests, is in this tree.
By reading: the test loops until the failing node is the *first* to be asked. On a loaded machine a hedge reaches that node sooner, it fails, and probation then ranks it last
until a healthy node has lapsed as often. The test ended by itself after 137 s, 17 s past its limit, which fits a loop of answered questions and not a hung one.

**What was brought over.** The test of W490, the stored data of 285e041 and 8018822 as fixtures, and the tests of those wrong answers that 1c5b57d has too: W400, W405 and W410 to W413.
W414 and W461 are about `incidents`, and T32, T33 and W510 need that work's generator or checker, so they were not tried here.
