# A second deploy of one version string stayed `in_flight`

**Found by** a model testing the fixes to diagnosis.

**How it showed.** Version 1.1 was deployed twice, the second time with a broken rule. The cause was right, and the answer incomplete for
good.

**Cause.** The two deploy records say the same, so the first passed for the same fault made earlier, whose repair might be on its way.

**Fix.** A fault was made again only if its key held something else in between.

**Tests.** `SettledChangesTest.aSecondDeployOfOneVersionIsNotTheSameFaultMadeAgain`.

**Cost.** None known. Speed was not measured.
