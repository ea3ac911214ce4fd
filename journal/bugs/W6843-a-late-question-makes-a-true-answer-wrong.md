# W6843: the judge called a late, true answer wrong

**Found by** a model pausing the asking process for 5 s. Ten true answers about healthy pairs were graded wrong: "states the window".

**Cause.** A default window was held to the planned moment of the question, though the question reached a node seconds later.

**Fix.** A true answer whose window fits some moment at which the question was still waiting has `failed`. The run still fails, but it no longer reports a wrong answer.

A report now also keeps, for each wrongly graded pair, the times of the incident's steps and the evidence for `why --from`. The grades of K6881 had to be settled by argument, since nothing was kept.

**Tests.** `TallyTest.aTrueAnswerToAQuestionThatWaitedIsLateAndNotWrong`, and `SimulatorTest.reportsAWrongAnswer*`, which repeats a wrong grade from its evidence.
