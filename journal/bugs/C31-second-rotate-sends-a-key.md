# A second `credential rotate` sent a key to a revoked node

**Found by** a model testing the operator's tools.

**How it showed.** After `credential revoke a --force`, the first `rotate a` sent nothing and the second brought the revoked process back as a trusted
node.

**Cause.** The guard asked whether all of the name's certificates were revoked, and the first run had issued one that was not.

**Fix.** The command's connections refuse any server whose certificate is revoked: see [C10](C10-revoked-goes-on-working.md). It learns the
revocations first, and sends nothing if it cannot.

**Tests.** `RunbookTest.aNodeIsRevokedOnlyByForceAndThenEveryLogSaysSo`, `RevocationsTest.aClientSendsNothingToANodeThatItKnowsToBeRevoked`.

**Cost.** None beyond that fix's.
