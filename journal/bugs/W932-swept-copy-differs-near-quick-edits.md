# W932: a swept copy can still settle a citation by key otherwise than an unswept one

**Found by** a model, with 1,000 unused seeds of `SweptAnswersTest`, from 100001.

**How it showed.** In 74 seeds, 192 answers of `explain` were complete on the swept copy, and in doubt or different on the unswept one. The restored copy had as many, and the exported one 114. No live set differed, and no last version lost its cause.

**Cause.** Six seeds were read. In 100044 the cited device restarted within 3 s, and nothing shows that the new incarnation's first versions were swept, as in [W930](W930-late-citation-of-a-key-without-a-past.md). That answer is wrong. In the other five the swept copy names the edit that the generator had followed. Three have a key that is held in two spellings and removed in one. In the other two, order seems to count otherwise, for want of the entry's earlier version or because of a gap.

**At first** it was left open.

**Tests.** `SweptAnswersTest.alsoNearARestartOrAKeyThatIsHeldInTwoSpellings`, expected to fail.

**Cost.** None.

**What failed, and what is left.** I had taken 40 seeds for enough. The thousand take 11 minutes on one busy core.

## The fix

Of 250 seeds, 18 differed. Fifteen of their answers were read.

| Cause | Fix |
|---|---|
| The first versions, of the cited key or of the citing entry, had gone unseen. So had all of a neighbouring incarnation's | [Stubs say what they precede](../decisions/what-precedes-a-kept-version.md) |
| A store takes a version to end with the next swept one, in any spelling. So a removal seemed to be of the only spelling | A citation that finds a removal below the floor reads the key's whole history |
| The gap that `SpelledKey` adds below the floor turned off the test of order, so values alone decided | Near several edits, that gap makes the answer `expired` |

The first two left one of the test's eight seeds, which showed the third.
Then those 18 seeds passed, and so did 1,000 unused ones, from 200001.
