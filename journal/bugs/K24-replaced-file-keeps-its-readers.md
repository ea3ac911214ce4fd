# K24: a replaced key stayed readable by its group

**Found by** a model reading the manual's caveats.

**How it showed.** A credential with mode 640 had it again after a rotation. Evidence that was saved over a file kept any mode.

**Cause.** It was meant for services that read their key through a group, against the promise that only the owner can.

**Fix.** Both now get mode 600. The owner is still kept.

**Test.** `CredentialsTest.aFileThatOthersCouldRead*`.

**Cost.** Such a service must own its credential.
