# L1100: after a snapshot, an agent can use an id that a second writer had taken

**Found by** a model fixing L986. **Open.**

**How it showed.** In [L986's history](../decisions/who-writes-after-a-boot.md), W is the agent that holds the incarnation's claim, and X came from a clone of it or from a JSON writer. A successor that took the device over would do too.

**Cause.** A claim's holder is trusted to be its stream's only writer.

**Fix.** None. The two histories are alike to a, c and the agent, so the only cure stops every agent whenever a machine boots beside a dead node. They would drop changes once their spools were full.
That loses data after two ordinary faults, to prevent a loss that takes a dead node, a second out of touch from the second of the snapshot, the rollback, and two writers.

**Test.** `OldDiskTest.norAnAgentsRecordWhoseIdAnotherWriterHasTaken` is expected to fail.
