# C1547: a fast asker that shares its address with a right one waits for every question

**Found by** a model testing K5's fix. **Open.**

**How it showed.** Two askers at one address, one 10 s fast, asked in turn. The fast one waited 4.0 to 4.2 s for each of five questions. The other did not wait.

**Cause.** `AskerClocks` keeps leads by address, and a request with a small lead clears the entry.

**Why it stays.** Never clearing was worked through on paper, and not built. The node sees the leads 10 s, 0, 10 s. It sees the same when the fast asker asks, the right one asks, all nodes are frozen for 10 s, and the right one asks again.
That last question must wait, or it gets a complete answer from old marks. So by address and clock alone, the wait can only be traded for a wrong answer.

**Left to try.** The client could name its machine in a header, and leads be kept by that.

**Test.** `checks/known-bugs/C1547-*.py`, expected to fail. `AskerClocksTest.andToOneThatHasSinceBeenSetRight` holds the wait that a fix must keep.
