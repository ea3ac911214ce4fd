# W787: a version that renumbered ACLs took the blame for an undeclared bug

**Found by** a model testing controller bugs and closure.

**How it showed.** 1.1 installed a deny that its rules do not give, and 1.2 changed its priority. `why` named 1.2. For an app without rules it named no version.

**Cause.** The search for the first faulty version followed one key back, and the priority is in the key.

**Fix.** `Renumberings` gives the keys for the same packets under any name and priority. `BugDetector` goes on to one that was wrong in the same way before the deploy, and has gone. Without rules, an entry is also the work of the deploys behind the one that it replaced. The renumbering stays a candidate, since a new priority can be the bug.

**Test.** `RenumberedBugTest`.

**Cost.** A few more reads for each faulty entry.
