# C9003: a resend was refused as bad while a node gave up its part of an incarnation

**Found by** a model testing ca6e27d9 for known bugs.

**How it showed.** A node is paused in the middle of an incarnation, which goes on, expires and is freed on its peers. As it resumes, the acknowledged lines are sent again through it. Some replies were 422 with `bad` true, "has expired on a replica". The same lines passed before and afterwards.

**Cause.** By reading: the loader saw the node's part of the stream, and so sent the lines on. By then the replicas had freed it, and their refusal was final.

**Fix.** No stream of changes is freed any more, as [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md) explains. The peers know the incarnation's length, so the lines are repeats. A rule for this moment alone was not tried, since each earlier one had left another moment open.

**Test.** `python3 checks/promise-check resend_after_pause`. The finder's script waited for the stream to be freed. This has the same trigger and waits for the sweep, and also demands that the lines pass in the end.
