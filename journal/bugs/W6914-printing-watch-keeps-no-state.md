# W6914: a printing `watch` left out what happened during its restart

**Found by** a model testing alerts against real Prometheus and Alertmanager. Its help says that the state is in the cluster folder by default.

**Cause.** Only receivers with an address had a default file.

**Fix.** It uses `watch-printed.json` there.

**Cost.** A restart no longer prints the open incidents again.

**Test.** `AnswerWordsTest.aWatchThatPrintsKeepsItsStateInTheClusterFolder`.
