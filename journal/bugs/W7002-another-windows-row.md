# W7002: a question about the past changed the present's rows

**Found by** a model testing the lists after the first fixes. After a list of a window whose counts had expired, complete lists of the present said that no pair had counted loss.

**Cause.** All windows shared their findings, as in [W7001](W7001-another-windows-silent-loss.md).

**Fix.** The same: a past window has findings of its own.

**Test.** `WideIncidentsTest.aListDoesNotDependOnTheWindowThatWasAskedAboutBefore`.
