# W9029: answers about an old window were scored wrong while the simulator was behind

**Found by** one overloaded run of oncall.yaml on separate machines: 14 answers, with windows that ended 18 to 90 s before their questions. Its report was not kept, so what follows is by reading and by a small copy.

**The product cannot end a window so early.** `Scope` shortens a window only to 3 s before the question was asked, or before its stated end. The time that a client held a question moves that moment back to when it was first sent, and no further.
A node whose clock is behind is caught by its peers' replies and the asker's clock.

**The old ends were the questions' own.** Nearly a fifth of that run's questions state a window of 3 to 5 s around an extra incident, however long ago that was. The judge's message printed the window and the time of asking, and not the window that was asked for.

**Cause.** It takes three things.

1. The simulator is behind, so the fault is made after that window's end.
2. Packets that cross to another host are counted in the second in which they were sent, and meet the tables of up to seconds later. So a second before the fault shows its drops.
3. The window's end cuts that second. Counts cannot say on which side the loss lay, so the answer ends with the second before and says so, as the manual promises.

The judge allowed that for scripted questions, and for a load question demanded the very end that was asked for.

**Fix, in the judge.** Such an answer is excused, and not right, if it leaves out only the cut second, the run's own counts lost packets in it, and it is true of both windows. The message now gives the window that was asked for too.

**Tests.** `SilentLossEdgesTest.packetsThatMeetALaterDenyMoveAnOldWindowsEndByUnderASecond` shows the product's part, and passed from the start. `TallyTest.aGivenWindowMayLeaveOutOnlyTheCutSecond*` has the judge's, with four near misses that stay wrong.

**What failed.** I stopped a whole simulator on one machine for 5.5 s, six times, so that its faults came late. Of 1,337 answers none was wrong: its packets stop with it. That fits the original, which no run on one machine showed.

**Not shown.** That all 14 were this case. The next run on separate machines will say, from the new message.

**Tightened after [review](../runs/review-of-changed-judges.md).** The first form also excused a steady outage's window that ended a second early. Only `no_fault` is excused now.
