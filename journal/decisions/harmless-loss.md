# One test of harmless loss

**Problem.** Five places decided whether loss matters, each in its own way: by the branch's headers, by its outcome, by the window, or by the tables alone.
That gave W748, W749, W750, W754, W755, W756, W758, W302 and K15.

**Decision.** `HeaderUse` calls headers unused if a routine entry shuts them and the counts show no drop of theirs. Both directions, the lists and the replays ask it.

| Question | Option | Result |
|---|---|---|
| Is a filter selective? | By the headers of its branch | The old rule. It depends on how earlier switches cut them |
| | By the entry's own port and protocol | Not built. Two entries that together deny everything would each be selective, and a flow table's `goto` hides its match |
| | By running its switch on all the question's headers between its prefixes | **Chosen** |
| Is a block of whole addresses harmless? | Never | The old rule. Anti-spoofing and bogon entries make a working pair `never_worked` |
| | Whenever it has dropped nothing | Not built. Cutting off a standby server would be `no_fault` |
| | Only if they were never reachable | **Chosen** |
| Does an outage that drops nothing give way to one that does? | Always | Tried. Three tests failed: a new quarantine was hidden by an older loss, or by one that was over |
| | Only if it takes just services, of all the hosts | Tried. 2 of 1,500 random filters turned wrong: an idle quarantine hid real loss. They had been right only through W758's mistake |
| | Only to an outage of headers that once worked, which lasts as long | **Chosen.** None of 3,000 turned wrong. One test had asserted the opposite of the random filters' judge, and was changed |
