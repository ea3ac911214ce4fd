# K20: a secret is stored if its line reads as a command

**Found by** a model that checked the fix of N96, and one that planted 93 secrets.

**How it showed.** `set SWITCH X`, `switch X` in unindented XML, `set enable 12345678` and `hostname 10.0.0.1:161:APC:X` were kept.

**Cause.** Any listed word, in any case, introduced a name or a long number, and a name could hold colons.

**Fix.** A word that is capitalised or follows `set` or `export` is a label, and keeps its value only if it is a known setting. Only the words of
`numbered.txt` take a long number. Nothing inside XML tags is a command. A name has a colon only before a port's short number.

**Test.** Eight more forms in `MaskingTest.anArgumentOfAnyShapeIsMasked`.

**Cost.** Some more lines are masked, and so look new once after the upgrade.

**What is left.** `switch hunter2` cannot be told from `switch leaf-1`. Masking every name would end the citing of lines by their text, and make answers
unreadable. `aSecretInTheVeryPlaceOfANameIsMasked` is expected to fail.

**Why no rule ends it.** The adapter sees only the file. Two sites can have the same bytes, `hostname X`, where X is a name at one and a secret at the other. So any rule keeps both or masks both.

| Rule | Why not |
|---|---|
| Mask every name, or record its HMAC | A controller that cites `acl edge`, as the manual shows, would lose its causes, and no answer could name an interface |
| Keep names that the inventory lists | It lists no ACL, route-map or peer group, and `adapter config` has no inventory |
| Keep names that occur twice, or by their looks | A shared password occurs twice, a hostname once, and `swordfish` looks like either |
| An option that masks names | It is a feature, and leaves the default as it is |

**Tried, and undone.** `Vocabulary` kept no name. The expected failure passed. On the six files of `lab frr`:

| | `adapter config` | `adapter frr` |
|---|--:|--:|
| Statements | 244 | 194 |
| Whose text changed | 94 | 48 |
| That have no fingerprint, and so can be cited by their key | 214, then 104 | 164, then 116 |
| That still hold a name | 0 | 46 |

With `adapter config`, `neighbor FABRIC route-map IMPORT in` and five other lines of a leaf all read `neighbor <masked>`, and the manual's example of a citation no longer resolves. Six rows of `MaskingTest` failed for such losses.
With `adapter frr`, the tests of answers that were run still passed, but only because understood lines keep their names, which the rules join on. So there the bug stayed. Users would lose more than they gain.
A list of names to keep, as the review proposes, is a new setting, and would make every site write one.
