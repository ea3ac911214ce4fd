# C33: `cluster down` said "Stopped", and stopped nothing

**Found by** a model testing the operator's tools.

**How it showed.** It exited 0 for a node that `serve` ran, which went on serving.

**Cause.** It stopped whatever had a pid file, and reported every name.

**Fix.** It then asks each node, and exits 1 with the names of those that answer.

**Tests.** `LocalNodesTest`.

**Cost.** One attempt to connect to each node.
