# W1518: a zone that was frozen for long can vouch for its own old time

**Found by** a model checking the promises under faults, at 183c517.

**How it showed.** Two of three nodes, in one zone, were frozen with their clocks for 32 s. As they woke, `status` was 31 s old, complete and unmarked, until the third node was heard.
It showed in 2 of 2 runs with that node paused for 1.5 s, and in about one freeze of six on busy cores without. No wrong `why` was seen.

**Cause.** The third node had closed their connections, so it counted as down. `ClockCheck.witnesses` then falls back to the frozen neighbour.

**Not fixed, and judged only by reading.** To the two, this is the history in which they never froze and the third has just died. Their clocks and messages are the same in both, until it answers.

| Option | Leaves |
|---|---|
| Never take the own zone's word | No question about the present while the other zone is down, which P28 forbids for one dead node |
| Wait some seconds for the other zone | The same bug behind a longer pause, and that wait at each death of the third node |

What [K5](K5-old-time-after-all-nodes-froze.md) does with the asker's clock applies here too. The commands and the page send theirs. The script sends none; a model's copy that did passed, in one run.

For an asker without a clock, the two histories above give the same readings and messages, and P28 requires an answer in the one where the third node has died. So this falls under the manual's assumption that some clock keeps running: here, one that the answering node can hear.

That argument was wrong for a third node that runs.

## The fix

The two histories differ in the sockets. A node that ran on has closed its connections and accepts the next. A dead one refuses it, and a paused or cut-off one has closed nothing.
So a peer that has hung up, with no failed attempt to connect and no answer since ([C7240](C7240-an-old-hang-up-holds-questions.md)), stays a witness for up to 3 s of silence. No single fault waits for that.

**Tests.** `ClockFaultTest.aZoneThatWasFrozenForLong*` and `PeerLinksTest.aPeerThatClosesALink*`.

**What is left** is K5: the third node is dead, or silent for over 3 s, just as the two thaw.
