# C34: `cluster up` hung beside a node of 0.1.0

**Found by** a model testing an upgrade.

**How it showed.** It waited five minutes for a node that served all along, and failed.

**Cause.** It polled `/serving`, which 0.1.0 lacks.

**Fix.** If that route is refused, it asks `/ready`.

**Tests.** `LocalNodesTest`.

**Cost.** None.
