# K6883: *Sign out* left a copy of the session valid

**Found by** a model reading the manual's caveats.

**How it showed.** The button only removed the token from the browser. A copy of it went on reading for up to 12 hours.

**Cause.** A token is signed and stored nowhere, so only a revocation of its credential could end it.

**Fix.** The page tells the nodes, and `SignOuts` keeps the session until it has expired. It is spread and leased as revocations are, by the same `Exchange`: done once a quorum has it on disk, and known to any node that answers within 5 s.

| Other ways | Outcome, on paper |
|---|---|
| Add the session to the revocations | Those never shrink, and every agent learns them. Any reader could grow them without end |
| A new field in the revocations' messages | A node of 7e1790c refuses unknown fields, so one sign-out during an upgrade would lapse its lease |
| End all sessions of the credential | A team that shares one would sign each other out. That now happens only past 100 sign-outs in 36 hours, and bounds the list |

**Tests.** `GateTest.signingOutEndsEveryCopy*`, `SignOutsTest`, and the page's "signing out ends a copy of the session".

**Cost.** A session's request waits for one trip to a peer if none was made in the last 5 s. In a rolling upgrade, the first new node leaves the page's questions to the others, since they cannot tell it of sign-outs.
