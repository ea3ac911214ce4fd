# W1640: overlapping edits of an allow-list are still misjudged (open)

**Found by** a model running 3,000 unused random histories of filters, from seed 27050000, at f18c7ab9. 183c517 gets the same three wrong.

| Seed | History | The judge says |
|---|---|---|
| 27050802 | A port that the default deny already shuts gets a deny of its own for 30 s. Another port's permit goes meanwhile | The causes are not joint. `losses` has 17,800 packets for 20,800 |
| 27051440 | Three permits go, two of them together, and an idle deny follows | One of the named causes is enough |
| 27052114 | In one instant a permit is edited to another port, and the default deny is put back | The edit is left out |

**Not fixed, and the causes were not traced,** for lack of time. They may be three bugs.

**Test.** `RandomFiltersTest` has an expected failure for each seed.
