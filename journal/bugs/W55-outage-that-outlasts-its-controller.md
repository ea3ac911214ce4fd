# W55: an outage that outlasted its controller's listing was unexplained

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deploy took routes away, and the controller then left the inventory. The answer was a complete `unexplained`. After a monitor was replaced, an outage was dated from then.

**Cause.** The fix of W07 took the controllers of the spell's last moment, and read the inventory over the window alone.

**Fix.** The devices are read as far back as a loss is followed. Causes are sought with every controller that was listed since the loss began.

**Test.** `UnknownTimeTest.anOutageThatOutlastsItsControllersListingKeepsItsCause` and `andOneThatOutlastsItsMonitorItsBeginning`.

**Cost.** One more select in each trace for every monitor that was retired in the last 33 days.
