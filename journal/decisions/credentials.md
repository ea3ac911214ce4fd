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

## How a revocation spreads

As of f3c83a8.

A revocation returns once a [quorum](../../docs/replication.md#beyond-one-failure) has it on disk. The others learn it from their peers within seconds, and hold to it even with a full disk.
Open connections of a revoked or expired credential are closed within a second, whichever end made them. The nodes log whom they turn away.

| Who | Learns of revocations |
|---|---|
| A starting node | From its data folder, its cluster folder and its peers, which make up for a damaged file. It admits no client until it has heard from a quorum, and no node or scrape until it has asked them all |
| A node that is cut off | When it reaches a peer again. After 30 s in which it could have missed one, it answers 503 to whatever would show records. `status`, `node list` and the metrics go on |
| A removed or revoked node | It cannot, so it answers clients with 503 once its peers turn it away |
| Nodes that have all lost their disks | From the next `credential revoke`, `rotate` or `list`, which send all that the authority's folder knows |
| Commands, `ClusterApi` and a test bed's shares | From any node's reply, by `GET /v1/revocations`. They keep them in their folder, and make no connection to a revoked node |
| An agent | From any node's next reply. It keeps them in its folder, and ends its connections to a revoked node |

Connections that have shown no credential get a quarter of a node's [limit](../../docs/limits.md), and 128 unsent replies between them. Past either, the oldest is closed.
Each may send 64 KiB. Any connection may have 1,024 requests under way over HTTP/2; over HTTP/1.1, 2,048 close it.

A certificate grants rights only in the cluster whose id it names, so clusters can share an
operator's authority. That holds for servers too: nothing is sent to one without a valid `node` certificate of this cluster, for its host.

The node serves throughout. The command sends it the new credential, which it checks and writes over its own. Then its peers, one after another, drop its old connections
and wait for new ones. Only then are its earlier certificates revoked. `hosts/a` gets the new one too. Browsers that signed in at that node must sign in again.
