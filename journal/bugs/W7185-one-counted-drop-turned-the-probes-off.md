# W7185: one counted drop turned the probes off

**Found by** a model testing the fix of W6727, which caused it. No release has it.

**How it showed.** The source's switch kept no counts. The destination's had counted a few drops of a deny that was since removed, and every probe was being lost. The answer was complete, and told only of the deny.

**Cause.** Any counted drop made `PairCounts` go by the switches' counts. Without what was sent, those cannot show silent loss.

**Fix.** The probes give way only if they show no unexplained loss and the switches' counts do.

**Test.** `UncountedSourceTest`.

**Cost.** Where both show such loss, the answer has only the probes'.
