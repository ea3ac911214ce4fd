# W1640: overlapping edits of an allow-list were misjudged

**Found by** a model running 3,000 unused random histories of filters, from seed 27050000, at f18c7ab9. 183c517 gets the same three wrong.

| Seed | History | The judge says |
|---|---|---|
| 27050802 | A port that the default deny already shuts gets a deny of its own for 30 s. Another port's permit goes meanwhile | The causes are not joint. `losses` has 17,800 packets for 20,800 |
| 27051440 | Three permits go, two of them together, and an idle deny follows | One of the named causes is enough |
| 27052114 | In one instant a permit is edited to another port, and the default deny is put back | The edit is left out |

**Fixes,** for the first two.

- `Choice` let a newer outage supersede an older one that it hid, even if it began inside the window. Now only a fault from before the window does.
- `Incidents` searches the packets of a removed permit again alone. It added all of that part's joint causes, and so a deny whose undo ends all the loss. A part now adds only its own change.

**The third is no wrong answer.** Ports 443 and 8080 are lost. Undoing the deny restores both, and undoing the edit only 443. The judge is unchanged, and still wants the edit.

**Tests.** `RandomFiltersTest` has all three seeds. The first two failed before. The third's test now demands the deny alone, shows that the edit's undo leaves a loss, and allows the judge no other complaint.

**Cost.** None was seen in 3,000 random filters.
