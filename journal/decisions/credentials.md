# Credentials and revocation

## The problem

Every connection needs an identity and a role, with no set-up for a local cluster, and credentials
must be rotated and revoked without a restart. Agents hold one call open for days.

## Options

| Question | Chosen | Other option, and why not |
|---|---|---|
| Identity | Client certificates, with the role and devices as URI names | Bearer tokens: nodes need certificates anyway, so it would be a second mechanism |
| Sharing an operator's authority | The cluster's id is in each URI | The role in the subject: any certificate of that authority with the right subject would be an admin |
| Revocation | A set that only grows, merged between nodes | The cluster map: revoking would need its leader, and a node on an old map would still admit the caller |
| Open connections | Checked every second, and closed | Checking each message: it would be on the ingest path, and misses an idle connection |

A revocation is done when most nodes have it, and a starting node first hears from most nodes, so
the two groups always share a member. That does not hold if the shared member has also lost its disk;
then the node learns from the others within seconds.

## What failed

- Rotation passed review and failed its test. The client read its new file at each handshake, but TLS
  1.3 resumed the old session, so the server went on seeing the revoked certificate. The gate now
  changes its ticket key whenever it refuses a stale credential.
- The first cluster with TLS never became ready: the rule for the replication call had the wrong
  path, and a route without a rule is closed. A test now compares the rules with the server's routes.
