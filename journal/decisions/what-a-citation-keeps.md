# A citation by key keeps its neighbours, and a question checks that they are all there

**The problem (L601, L604).** A question settles a citation by the cited key's edits within 3 s, and by the citing entry's. The sweep had its own, shorter list.

| Way | Verdict |
|---|---|
| Keep the chosen version | The question no longer sees why it was chosen, and takes the clocks' version |
| Keep all that the question read, for every kept record | Each kept neighbour keeps its own. An entry that flaps, or two that cite each other, never expire |
| Keep nothing more, and let order settle nothing below the floor | Every line that was corrected within 3 s turns incomplete after 30 days |
| Write the choice into a stub | A late record can change it, and exports would need it too |
| **Keep neighbours for roots and their ancestors only, and check when reading** | Chosen. The others were judged on paper |

The check does not depend on which release has swept. For each version that a read found below the floor, it asks for the key just before the next one. Stubs and lifetimes already answer that exactly.

| On 40 random histories | |
|---|---|
| Entries' last versions whose `explain` was complete before three sweeps | 613 |
| Their causes kept | 613 |
| Still complete | 576 |
| `expired`: mostly the key's first version is dated after the entry | 18 |
| `gap`: a removal in a spelling that was never added | 16 |
| In doubt | 3 |

The histories are harsh on purpose: a third have slow clocks, and a third respell most records. Of two entries that flap 1,000 times and cite each other, fewer than 20 records stay.
What is left is [W930](../bugs/W930-late-citation-of-a-key-without-a-past.md) and [W932](../bugs/W932-swept-copy-differs-near-quick-edits.md).

## Which version a citation means

As of f3c83a8.

Clocks may differ, so citations come before times. A moment includes whatever its records cite, even if that is dated later. Where another
device's key was edited within 3 s of a citation, the version meant is settled by order (each change that only the key explains needs an edit of its
own), or else by a field in which the versions differ and only one has the citing tuple's value. Near a gap, or against such a field, order settles nothing, and it picks a version that was already replaced only if the values bear it out.
An edit that is dated after the citation replaces the clocks' version only if the values rule that one out: its prefix cannot give the tuple's, or the tuple had its value and gave it up. If nothing settles it, the answer is incomplete, and the other edit is `possible`, unless it is named anyway.
Citing by id avoids this, and holds at any skew.
