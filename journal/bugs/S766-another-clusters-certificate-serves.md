# S766: any server certificate of a shared authority passed for a node

**Found by** a model testing disks and certificates.

**How it showed.** A stand-in at a stopped node's address, with another cluster's certificate, was sent records, and by `credential rotate` the node's new key.

**Cause.** Outbound connections checked the signature, the host and the serial, and never the grant.

**Fix.** `ClusterTrust` judges every server by its `Identity`, as the gate does every client: cluster, role, expiry and revocation. A node must have the role `node`; a test bed's share must be able to write every device.

**Test.** `CertificatesTest.noRequestPassesAnUnfitCertificate`: three protocols, both ends, four flaws. Six of the 24 failed before.

**Cost.** None.
