# W822: Health showed a damaged or overloaded node as plainly up

**Found by** a model using the page in Chromium.

**How it showed.** `status` warned of damaged blocks or of overload. Health had a green "up", while other views said "see Health".

**Cause.** The page never read `damaged_blocks` or `load`.

**Fix.** Each node's row has the command's warnings, and the heading is then not green. Going through what `status` prints showed one more that was missing: that a cluster of under three copies cannot record while a node is down.

**Test.** faithful.spec.ts, the two "health warns of" cases, which failed before. They give the page a made-up status.

**Cost.** The words for the five kinds of overload stand in the page too. A kind that it does not know is shown by its name.
