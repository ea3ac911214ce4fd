# W665: a spool vouched for time in which its machine was suspended

**Found by** a model testing the agent and the clients.

**How it showed.** A machine woke without a network, spooled a change, and restarted its agent. A complete `tuples` listed the line 14 s before it was made.

**Cause.** A spool's marks ignored how far the recorders had vouched for the clock.

**Fix.** Each run notes the vouched mark, the clock's offset from cluster time, and which monotonic clock that is. The next process sends the full marks only if it has the same clock and measures the same offset (`LeftoverMarks`). This holds for counts and packets too.

A running agent had a like mistake: counts that closed before any recorder answered got no gap. They now do, a moment after their mark.

**Test.** `SuspendedSpoolTest`, and `SuspendedAgentTest.soDoCountsThatClosed*`. `OverloadTest.theNextProcessSendsASpool*` gave each process another monotonic clock, as a boot does, and expected marks. Its two now share one.

**Cost.** After a boot, what was spooled while cut off is saved but lies in a gap. Spools of earlier releases are believed as before.

**A wrong guess.** That the offset alone was enough. The finder's script takes the time out of one process's clock only, as restoring a container does, and still failed.
