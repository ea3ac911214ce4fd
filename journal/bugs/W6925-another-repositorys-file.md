# W6925: `check` judged another repository's file

**Found by** a model that gave `check` what git and diff really print. Two repositories had a file of one name and text. A harmful line for the second passed.

**Cause.** The first that had the name was taken.

**Fix.** The patch is checked in each repository that has the file and that it fits. If the outcomes differ, it is refused, with each outcome. Refusing whenever two have the name would have left such files with no gate at all.

**Test.** `CheckDiffTest.repositoriesThatHaveTheSameFileMustAgree`.
