# S1325: an empty setting unmasked the secrets below it

**Found by** a model testing the fix of [S1217](S1217-value-below-a-dotted-name.md).

**How it showed.** With `--no-secrets-in`, `ssl.key.file=` followed by `[passwords]` left that section in the clear. 8d13d32 did the same after an empty `password=`, and S1217's fix spread it to dotted names.

**Cause.** The next line was taken for the empty setting's value, and a line inside a value was not read as a heading or keyword. S1217's fix had seen this only for indented blocks.

**Fix.** Every line can begin a section, block or value, whether or not it is masked. A masked one cannot end any.

**Test.** `MaskingTest.aLineThatIsTakenForAValueStillMarksTheSecretsBelowIt`.

**Cost.** Masked lines are searched for keywords too. A secret that itself ends in a keyword and a quote masks up to 1,000 more lines.
