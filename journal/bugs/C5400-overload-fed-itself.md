# C5400: overload fed itself, and a hundred agents never finished their first load

**Found by** two runs. At full load on one machine, what was sent rose from 480 to 790 MB a second while less was saved. With 95 agents on their own hosts, five recorders took in 240 MB a second each, and had saved 14 of 37 million records after four and a half minutes.

**Cause.** Each agent kept up to 4 MiB of changes unanswered on each link, however long replies took. That is more than a slow node does in the 2 s of a round, so rounds timed out and were sent again.
Each replica that lagged by a second was left out in its turn, so most streams had holes on two replicas, and took no writes until those had copied. Refused batches were checked in full first.

**Fix.** A congestion window for changes; only a lone slow replica is left out; and a batch is refused for overload before it is checked. [The decision](../decisions/a-backlog-waits-in-the-agent.md) has the figures.

**Tests.** `EvenOverloadTest`, `CongestionWindowTest`.
