# W7001: a list gave another window's silent loss

**Found by** a model testing the lists after the first fixes. After a question about one past window, the complete list of one that ended 4 s later called a loss over that went on.

**Cause.** Findings about counts were kept by the 5 s in which their window ended, whoever had asked.

**Fix.** Findings belong to one series of requests: the default window, stated beginnings up to the present, or one exact past window.

**Cost.** A past window reuses nothing of the present's.

**Test.** `WideIncidentsTest.aListDoesNotDependOnTheWindowThatWasAskedAboutBefore`.
