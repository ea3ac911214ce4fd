# C6503: late marks elsewhere had cheap questions rationed

**Found by** a model testing the questions that leave the index. On a busy machine, 300 devices that were on no question's path reported 5 s late. 440 of 1,350 questions were refused, though each still cost 10 ms.

**Cause.** With no core idle and a quarter of the devices 2 s behind, admission gave each credential five questions a second. That dates from when late marks sent every question to the store. They no longer do.

**Fix.** The rationing is deleted. Questions that are in fact costly [have their own queue](../decisions/cheap-questions-first.md). Questions give way only to what recording itself feels: while no core is idle, they give up half of their cores for each 250 ms by which changes are late.

With the same load none of the 1,350 is refused, and they wait as long as with the sender on time.

**Test.** `AdmissionTest.questionsAreCutBackOnlyWhileFullCoresDelayChanges`. Admission is no longer told of marks at all.

**Cost.** On a full machine, a flood now keeps at least one cheap and one costly question running, where it was cut to a quarter of a core for each credential.
