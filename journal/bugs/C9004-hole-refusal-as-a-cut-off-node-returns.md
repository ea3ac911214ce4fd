# C9004: a resend was refused for a hole as a node returned from a cut

**Found by** a model testing ca6e27d9 for known bugs.

**How it showed.** A node is cut off in the middle of an incarnation, which goes on, expires and is freed on its peers. Its last lines are being sent again through that node as the cut ends. Some replies were 422 with `bad` true, "seq has a hole".

**Cause.** By reading: no replica had the records before those lines any more, and the node had yet to take on the stubs that say why.

**Fix.** No stream of changes is freed any more, as [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md) explains. The peers know the incarnation's length, so the lines are repeats. A rule for this moment alone was not tried, since each earlier one had left another moment open.

**Test.** `python3 checks/promise-check resend_after_cut`. The finder's script waited for the stream to be freed. This has the same trigger and waits for the sweep, and also demands that the lines pass in the end.
