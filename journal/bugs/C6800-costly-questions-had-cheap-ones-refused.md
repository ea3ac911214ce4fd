# C6800: costly questions had cheap ones refused

**Found by** a model testing the questions that leave the index. A node of two cores was asked 20 cheap questions a second, and 22 whose window held a gap. It refused 351 of the 800 cheap ones.

**Cause.** All questions shared one queue. The costly ones filled it, their credential became a flood, and a flood's questions are refused whatever they would cost. At peers, their reads shared one queue too.

**Fix.** A question that is about to pass 512 reads, or has allocated 48 MB, gives up its turn and needs one from a second queue. Its reads then queue apart at peers. [The decision](../decisions/cheap-questions-first.md) has the options.

With the same load no cheap question is refused. They wait 53 ms at p50 and 495 at p99, against 19 and 68 with no costly one beside them, since both kinds still share the two cores.

**Tests.** `LaneTest`, `CostTest`, `PeerReadServiceTest`, and `AdmissionTest.costlyQuestionsHaveTheCoresThatCheapOnesLeaveAndAlwaysSome`.

**Cost.** In that run 526 of the 880 costly questions were refused, against 394 before. Each refused one had first taken about 11 ms. A request between nodes has one more field, which earlier releases ignore.
