# Rotation took the cluster down, or could not be done

**Found by** a model reviewing release 0.1.0.

**How it showed.** Following `CredentialExpiring` ended two of three nodes, and after a change of zone the old key stayed valid. Expired certificates
could not be renewed. Rotation ended a running `record -`, and as root left a file that the service could not read. Some operators' CAs, and a
credential for 800 devices, never connected.

**Cause.** `rotate` revoked before the node had its new file, and began by asking the cluster, which expired certificates cannot do. A client's pooled
connections showed the old certificate to each node in turn, and each 401 counted as that node's failure. A replaced file was its writer's. The
authority's key identifier was computed, not copied from its certificate. Java reads no handshake message over 32 KiB.

**Fix.** - A node is sent its credential, and all its earlier ones are revoked only once its peers have reconnected.
- An expired credential is renewed with no node, and a node's new file is written even if none answers.
- `ClusterApi` asks again after a 401 on a connection whose certificate the folder no longer holds.
- `PrivateFiles` keeps the owner, for every file that it replaces.
- The key identifier is copied. A CA that has expired, may not sign or comes with another's key is refused at `init`, and a certificate that is too
  large at `issue`.

**Tests.** `CredentialsTest`, `RunbookTest.nodesRotateTheirCertificatesWithoutARestartOrARefusal`,
`GateTest.aRunningClientNeverFailsOverItsOwnRotation`, `ConnectionsTest.theLargestCredentialThatIsIssuedConnects`.

**Cost.** A credential names about 600 devices at most, where patterns do not serve.
