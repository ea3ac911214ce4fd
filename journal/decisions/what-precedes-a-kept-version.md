# A stub says which kept version follows it

**The problem (W930, W932).** Nothing told a key's first version from the first that a sweep had left. In 74 of 1,000 random histories, a swept copy gave a complete answer that an unswept one did not.

| Way | Verdict |
|---|---|
| Doubt every first version below the floor, or every one with a stub just before it | On a busy device every key that was never edited turns `expired`, which was C967 |
| Keep each key's first version as a sign | A record more for every key, with its ancestors, and first versions would never expire |
| Keep the version before | That is then the first, with the same doubt |
| Look back through the stubs at each question | Quadratic where many keys are written and cited at once |
| **`precedes` on the stub, indexed like `replaces`, and on an export's line** | Chosen. The others were judged on paper |

It is true of the history itself, so it holds in any copy. It also dates the swept version, so one from long before matters only where several edits are near.
An incarnation near the citation may have kept no version of the key. Then any of its expired records of that time raises the doubt.

**Cost.** One more run of stubs, shelf entry and exported line for each kept version that follows a swept one. One more round of reads for a citation below the floor that is near a first version. Neither was measured.
Earlier releases refuse to record the field.
