# N6104: a later, harmless line cleared a slow fault

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A firewall rule shut out BGP. While the hold time ran, a job tuned the timers of the servers' group. A timer was the likely cause, and the rule was not shown.

**Cause.** `Candidate.best` dropped every slower change once a prompt one fitted. The timer fitted because of N6106.

**Fix.** A slower change that explains as much stays in `possible`.

**Test.** `LikelyCausesTest.aSlowChangeStaysPossibleBesideAPromptOne`.

**Cost.** `possible` can be longer. A prompt line that really could end those sessions is still the one that is named.
