# C26: a small accident left the cluster down

**Found by** a model testing the operator's tools.

**How it showed.** A late name service made every node exit 2, which the unit never restarts. Ctrl-C in a local `node restart` stopped all nodes. An interrupted local `node add` could be neither repeated nor undone.

**Cause.** An unknown name counted as bad input. Local nodes got the terminal's signals. `node add` took a member for finished, and `node remove` knew nodes only by their certificates.

**Fix.** An unknown name exits 1. Local nodes ignore the terminal's signals; `setsid` would do too, but only Linux has it. `node add` finishes a member that has no credential or never started, `node remove` takes any member, and `node restart` first starts a node that it had left stopped.

**Tests.** `LocalNodesTest`.

**Cost.** A mistyped `listen` name is now retried by the service manager, with the same message each time.
