# S1371: an indented heading after an empty setting was ignored

**Found by** a model testing the fix of [S1325](S1325-empty-setting-unmasks-what-follows.md), by comparing with 8d13d32 on random files.

**How it showed.** With `--no-secrets-in`, what stood under an indented `[[passwords]]` was stored if `ssl.key.file=` came just before.

**Cause.** The heading was taken for the empty setting's value, and there it opened a section only without an indent.
The same mistake was in `Vocabulary`, without any option: it saw only the masked lines, so `ssl.key.file=`, `[logins]`, `switch X` stored X.
And `[[prod]]`, indented under `[passwords]`, ended that section, as it did in 8d13d32.

**Fix.** What a line begins no longer depends on the lines above it. `Vocabulary` reads the file both with and without the lines that were masked whole, and goes by the stricter.
A heading ends no section that is indented less.

**Test.** `StaysMaskedTest` makes 4,000 files, and demands in both modes that no word which 8d13d32 masked is stored. On 100,000 such files:

| Files with a word that 8d13d32 masked, and is stored | By default | With `--no-secrets-in` |
|---|---|---|
| Before | 236 | 365 |
| After | 2 | 0 |

In those two, `switch X` stands after a block that is closed as written, and 8d13d32 had missed the closing line. So X is in the place of a name (K20).

**Cost.** 5% more of those files' words are masked than by 8d13d32. A line that is newly masked shows once as a change.

**Left as it is.** `password = it's` masks up to the next apostrophe, in a masked section too, and a heading on the way ends no section. A shell reads that as one value, so masking less could store it.
