# W754: a wholly denied protocol was `no_fault` beside a port filter

**Found by** a model testing answers and lists.

**How it showed.** With an old telnet filter upstream, `why --protocol udp` listed a deny of all UDP as unused.

**Cause.** A deny counted as selective if its branch lacked some port, and the upstream filter had cut every branch.

**Fix.** `HeaderUse` runs the deny's own switch on all the question's headers between the entry's prefixes. It is selective only if some get through. See [the decision](../decisions/harmless-loss.md).

**Test.** `HarmlessLossTest.soIsAProtocol`.

**Cost.** One run of a switch's rules for each state of its filters.

**What failed.** Remembering the result by entry took minutes for 1,024 denies. It is remembered by switch, headers and time.
