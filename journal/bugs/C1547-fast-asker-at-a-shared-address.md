# C1547: a fast asker that shares its address with a right one waits for every question

**Found by** a model testing K5's fix. **Fixed.**

**How it showed.** Two askers at one address, one 10 s fast, asked in turn. The fast one waited 4.0 to 4.2 s for each of five questions. The other did not wait.

**Cause.** `AskerClocks` keeps leads by address, and a request with a small lead clears the entry.

**Not by address.** Never clearing was worked through on paper, and not built. The node sees the leads 10 s, 0, 10 s. It sees the same when the fast asker asks, the right one asks, all nodes are frozen for 10 s, and the right one asks again.
That last question must wait, or it gets a complete answer from old marks. So by address and clock alone, the wait can only be traded for a wrong answer.

**Fix.** An asker names its clock in `fabricwise-asker`, and leads are kept by that name. Without one they are kept by address, as before, and the argument above holds.

| The name | Result |
|---|---|
| Random for each process | Each command is a process, so every command of a fast machine would wait |
| The host name | May need a look-up, and two containers can share one |
| **A hash of the kernel's boot id** | The same for all processes that share a wall clock. A boot costs a fast machine one more wait |

The page keeps a random name in the browser's storage.

**Test.** `RoutesTest.aFastAskerWaitsOnce*` replaces the script, which sent no name. It stops the node's clock after the first wait, so a second wait fails it, where the script measured seconds.
