# S6763: a rotation took a failed revocation for done

**Found by** a model testing the operator's tools.

**How it showed.** `credential revoke a --force` failed, as no node was up. `credential rotate a` then exited 0 with "a had been revoked", and the stolen key stayed valid.

**Cause.** The admin's folder also keeps the revocations that no node took, to send them later. The rotation read that list.

**Fix.** It goes by the cluster's reply, and fails without one.

**Test.** `CredentialsTest.aRevocationThatNoNodeTookDoesNotCompleteARotation`.
