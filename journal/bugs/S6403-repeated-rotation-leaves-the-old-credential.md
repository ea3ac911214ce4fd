# S6403: a repeated rotation left the first credential valid

**Found by** a model testing the operator's tools.

**How it showed.** `credential rotate` was killed and run again. It exited 0, and the credential from before still worked.

**Cause.** The holder's file was the only note of what to revoke, and the first run had overwritten it.

**Fix.** A rotation revokes every serial that the authority has issued under that name. It succeeds only once all have expired, or the cluster has confirmed their revocation.

**Tests.** `RunbookTest.aRepeatedRotationRevokes*` and `CredentialsTest`.

**Cost.** Two holders that share a name cannot be rotated apart.
