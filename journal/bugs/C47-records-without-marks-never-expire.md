# C47: records that no mark followed never expired

**Found by** a model checking the promises.

**How it showed.** A JSON writer that sent no progress lines used up `changes.budget`, and then every device was refused for good.

**Cause.** A device was swept only up to its mark.

**Fix.** A stream's times never go back, so one that has written on past its mark is swept up to its last record. A silent device still keeps the 2 s before its last mark, since a replay that revives it needs that state. The mark of a sweep no longer waits for a cited device's own mark.

**Tests.** `LoneNodeTest.aWriterThatSendsNoProgressIsSweptToo`, not run without the fix. `SweptCopiesTest.aReplicaThatMissedASweepGetsItsFloorWithItsLosses` held the sweep off by sending no mark, and now does so by having too few versions.

**Cost.** None known.
