# Clocks order what citations should (W186, W187, W188)

With a slow switch clock, the tables at a moment held an entry whose line was still to be written. The search then blamed an older line (W188), or found nothing (W186). A citation by key
meant the version before an edit that was 40 ms ahead of it (W187).

**The rule: a moment is a consistent cut, and a citation by key near an edit is ambiguous unless something else settles it.**

## The cut

| Option | Outcome |
|---|---|
| Step the moment back until the phase's records follow their causes | The prototype. It mends W186. In W188 the whole loss in the window precedes its line, so there is no moment to step back to |
| Estimate each clock's offset, and shift its records | Every time in the findings would have to be shifted back, and the times inside statements would not move with them |
| Take every device to the later time | The repair that ends the loss comes along |
| **Take only the cited devices forward, and hold the rest** | Chosen (`Cut`). It is a view of history, so the search is unchanged. It notes what the search read, and the search runs again only if some of that cites a record beyond the cut |

With right clocks nothing is searched twice. The cost is reading the causes of what the search read from the last 3 s.

Holding the apps too gave the right line but `in_flight` in 3 of 8 cases: an app's statement is not cited by the entry, and was left behind. The apps now go with the cut.

Trying the other direction found a wrong answer that no repro had. With the repository's clock slow, an app's statement covers an edit that it has not seen, and the app's first version was named for a bug. An entry's next
version already excused an app without versions. It now excuses any app if it cites an input that a statement covered, within the skew.

## Citations by key

Doubting every citation near an edit would doubt nearly all, since an effect follows its edit within milliseconds. So the version that is current by the clocks stands unless an edit follows within 3 s, or two precede.

Then order decides (`NearbyEdits`): each change that the key set off in the citing entry needs an edit of its own, which bounds the version from both sides. Counting too few is safe, since it only leaves more
candidates, so a removal and the next addition count as one. Pairing edits with effects one to one was rejected on paper: on a slow rollout it gives an effect to the edit that follows it.

An edit that changes the entry's key leaves no earlier effect to count. There a value that the entry shares with one version alone decides. That is evidence and not proof: a rule could copy a value
from the version that it replaces. It is used only for edits after the citation, so it cannot overturn an ordinary one.

What is left makes `explain` incomplete, and `why` if it could change what is named.

## What each gains, and what stays

Of 72 cases in the five test classes with skewed clocks, 9 fail without the cut, and 9 others without `NearbyEdits`.

I expected the cut to replace `Spell.undisturbed`, which steps back from a repair that a slow app seems to have begun early. Without it `aRepositorysFastClockChangesNoCause` fails, so it stays. The likely reason is that the cut takes
that repair's line along. `BugDetector.isAheadOfItsCause` is needed by none of the 72, and stays because replays also look at earlier moments, which are not cut. `HeardOrder` and `Recoveries` decide whether
a loss happened at all, which comes before any search.

## Checked by a model that wrote none of it

It tried every order of four edits among absent, permit and deny, 0.3 to 2 s apart, at five skews, above and below a floor (`QuickEditsTest`), and a real node with an age of 3 s.

| Found | Rule now |
|---|---|
| True clocks: an idle later edit was blamed, complete, because its `retries: 500` was the entry's priority. 8018822 was right | Only a field that both versions have, with different values, decides. A number or flag counts only under the same name |
| True clocks: a line that was removed and put back within 3 s left the answer incomplete, in 12 of 16 orders. With effects 1.5 s late it was wrong | A removal and the next addition count as two effects if the key too went and came back |
| Near a gap or below the floor, the clocks decided in silence. On the real node, `why` went from line 4 to line 3 at the first sweep, complete both times | There order may raise a doubt, but settles nothing. Values still decide |
| The sweep kept only the version that was current by the clocks, unless it was a config line | It keeps that of 3 s later too |

The first fix took an older, kept version for one that had been swept, since only a read of one instant shows that. `CitationsDuringSweepsTest` caught it by never ending.
It also kept every version of those 3 s, which is 3,000 for each citation of that test's key.
Keeping the citing entry's neighbouring versions as well would let order decide after a sweep. It was rejected on paper: each kept version would keep its own neighbours, so an entry that flaps would never expire.

**Cost that stays.** With true clocks, an edit that has no effect and comes within 3 s after one that had leaves the answer incomplete, where 8018822 was right. A slow clock and a first edit without effect leave the same records.

## Limits

- By key, a skew over 3 s is not noticed. By id, any is, if the search follows the citation.
- An edit that lies wholly in a gap, or that an older release swept, raises no doubt.
- Of several edits just after a citation a sweep keeps the last, which is then named if it has the entry's value.
- A sweep may take the later effects which showed that an entry lagged two edits behind. The later edit is then named.
- An effect that a fast clock dates late looks like a slow network. Two edits within that lag are `in_flight`.

Tests: `SkewedClocksTest`, `UnsureTimesTest`.
