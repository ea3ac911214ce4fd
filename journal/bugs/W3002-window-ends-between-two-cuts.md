# W3002: on FRR, a window was made to end between two cuts, and named the first as the whole cause

**Found by** `RealFrrTest`, on a busy machine. Two links were cut 270 ms apart. Asked 1.6 s after the second, `why` named only the first, completely, with a share of 0.5, while all packets were being lost.

**Cause.** The window ends before a failure that may yet prove a transient, here the second cut. `Transients` then moves it before a loss which that one took over, but did so only if a failure had begun that loss.
The adapter records a route's removal as it sees it, and cites the failed link a second later. So the first loss seemed to have no failure behind it, while the search for causes found one.

**The wrong guess.** The test was thought to be wrong, for taking two cuts for one moment, and was loosened. A model that had not written that change showed that it accepted what the manual forbids. The change was taken back.
Replaying the run's records with marks at 13 times then gave the answer for every mark up to 5 s after the second cut.

**Fix.** The window also moves before a short loss that began with an update which cites nothing. Nobody but its writer has tried this.

**Test.** `TwoCutsTest`, on that run's records. Before the fix its window ended just before the second cut.
