# C4100: a tag edit was listed as a possible cause

**Found by** `PinnedAnswersTest`, when the search stopped replaying such edits to save time. Two of its incomplete answers (seed 60000003) lost their `possible` tag lines, and nothing else.

**Cause.** Where entries were late, the replay of a tag edit also caught them up. That altered the failing branch, so the edit counted as having an effect, and some guess at the timing then ended the loss.

**Fix.** `RemarkFields` already shows from the rules' text that such an edit moves no packet. `Trials.extend` now takes it as idle without a replay.

**Test.** `PinnedAnswersTest`, seed 60000003.
