# W6212: `check` passed an edit of a masked name

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A route-map was pointed at another list. Both names were hashes, and were masked as secrets.

**Cause.** Both lines gave the same tuple.

**Fix.** A statement with a masked name is known only in part, and an edited line must change a tuple.

**Test.** `ConfigPatchTest.aStatementWithAMaskedNameIsKnownOnlyInPart`.

**Cost.** Edits that reach such a line are exit 3.
