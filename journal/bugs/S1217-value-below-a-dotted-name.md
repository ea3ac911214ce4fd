# S1217: a value below a dotted name was stored

**Found by** a model testing the clients and connectors.

**How it showed.** With `--no-secrets-in`, the values below `password.txt: |`, `jwt.secret.value:` and `app.auth.password: >` were in the export.
So were a table's rows after a blank line. And `module "auth-server" {` masked up to 1,000 lines.

**Cause.** One position served both as where masking begins and as where the name ends. After the keyword came `.txt: |`, which is no assignment, so no value went on below.

**Fix.** Masking still begins at the keyword, and the value is followed from the end of the whole name, its closing quote included. A value that begins inside a masked block is followed too,
so that masking more cannot hide the start of a here-document, as it did in S1155. A table goes on after a blank line if the next row is laid out like its header.

**Test.** `MaskingTest.aValueIsMaskedToItsEndWhereverItsNameHasTheKeyword`, of which 11 cases of 12 failed before.

**What failed.** Going on with any row of the header's width masked `site lisbon` below an aligned table, which an earlier test keeps.

**Cost.** What is indented below a name such as `auth.settings:` is masked, and so shows once as a change.
