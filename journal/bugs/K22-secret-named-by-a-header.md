# K22: with --no-secrets-in, a secret that a header or another setting names is stored

**Found by** a model reading the manual's caveats.

**How it showed.** `name: DB_PASSWORD`, then `value: X`, kept X. So did a CSV file with a `password` column.

**Cause.** Only a word on the same line, or a heading above it, marked a secret.

**Fix.** `NamedElsewhere`: where a value or a header names a secret, its record or table is masked as it would be by default. Picking out the one field or
column would need each format's quoting, and would leak when that is guessed wrongly.

**Test.** `MaskingTest.aSecretThatAHeaderOrAnotherSettingNamesIsMaskedInAnyFile`.

**Cost.** The other names in such a record or table are masked too.
