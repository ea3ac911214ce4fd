# K25: at the target load, questions that only wait for peers are refused as a flood

**Found by** a model comparing two releases on `oncall.yaml`, where a quarter of the questions failed.

**Cause.** A node had 16 threads for questions. While another caught up, a question took 1.1 s, mostly in checks with its peers, so four nodes could answer 58 a second of 100.
A question also counted as using a core while it waited for a peer's read, which was over a third of its time. A storm then outlasted 6 s, and all that waited was refused.

**The attempt, 26068ea, which was undone.** Waiting for a peer uses up no capacity.

- There are 32 threads, one for each of a client's connections. A flood is therefore now recognised by its wait in the client, even when the node has room.
- As many questions begin as keep the allowed cores busy, by the measured share of time in reads, and at most three to a core.
- Questions keep their quarter of the cores at any delay, since too many writes must make none fail.

**Wrong guess.** That the fall to one question at a time, at 400 ms of delay, was the cause. The nodes' mean delay was 50 to 270 ms, and a floor alone gained nothing: 1,588 failed, against 1,574.
Lending the core at each read was tried too. It was not kept since, by reading, every thread would begin, and all would then want a core at once.
Letting queued questions keep their patience was not tried: it would refuse as many new ones instead.

**Its tests,** which went with it: `AdmissionTest.questionsThatMostlyWaitForRoundsAreNoFlood` and `norAreThoseThatWaitForReadsHalfOfTheTime`, which refuse 182 and 113 without the fix. The two after them hold the bounds. The floor has no test.

**Why it was undone.** [12 to 17% still failed](../runs/oncall-26068ea.md), though none before the kill. No more were answered rightly: two to three times as many were incomplete as on 1c5b57d. Questions took two more cores, and less was recorded.
And on four idle cores, the load of [C830](C830-ordinary-questions-were-a-flood.md) failed 0, 131 and 0 of 599 questions, where 8d13d32 failed none in three runs. So few runs do not prove that the change caused it.

**Still open.** `checks/known-bugs/K25-questions-fail-at-the-target-load.sh` shows it.
A flood that builds up slowly still waits 6 s for its first refusal, since until then it looks like a storm that will drain.
