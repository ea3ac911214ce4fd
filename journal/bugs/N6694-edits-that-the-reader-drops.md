# N6694: `check` passed edits that its reader dropped

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A neighbour lost the word `interface`, and a line got a no-break space. FRR refused both.

**Cause.** Both gave the tuple that they had before.

**Fix.** An edited line must change a tuple, and a line with such a space is not known.

**Test.** `ConfigPatchTest.anEditThatChangesNoTupleIsNotUnderstood`, `FrrDialectTest`.

**Cost.** A harmless rewording is exit 3.
