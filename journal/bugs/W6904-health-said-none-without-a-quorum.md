# W6904: with two recorders down, Health said "Gaps: None"

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** It also gave 0 lagging devices, 0 records a second, and nothing expired.

**Cause.** Those parts ignored the reply's `complete`.

**Fix.** Each says that it is unknown.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None.
