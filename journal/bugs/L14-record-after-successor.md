# L14: a record dated after the next incarnation began was acknowledged, and ignored

**Found by** a model reviewing release 0.1.0.

**How it showed.** `why` was a complete `no_fault` though a deny had been acknowledged, and nodes' complete listings differed.

**Cause.** Only marks were checked against a later beginning, and a beginning only against earlier marks.

**Fix.** `Succession` checks records too, in both orders, and names the first that is too late, so that its writer can send those before it. If neither side is confirmed they are rivals like any others, and the unconfirmed one yields to a confirmed one.
A writer's blocks are refused in the same way. What a peer has confirmed is copied unchecked, so data of 0.1.0 stays whole.

**Test.** `SuccessionTest`. `SpoolDamageTest` expected a spool to keep the records from after its successor began, and now expects exactly those from before.

**Cost.** Records that 0.1.0 acknowledged and ignored are refused if their export is recorded into another cluster.

A record at the very microsecond of the beginning is taken. The rule must be the same in both orders, or a replica could drop what two others had acknowledged, and a restart in virtual time begins at its last record's time.
For the same reason blocks are checked only as they come from a writer: a beginning does not wait for them.
