# W6910: `watch` stayed blind after a pause

**Found by** a model testing alerts against real Prometheus and Alertmanager. Sixty racks had probes. After 35 minutes without `watch`, it did not announce silent loss that `incidents` listed.

**Cause.** It asked about all the time since its last list. That was `too_large`, so it asked again about a still longer window.

**Fix.** It always asks about the present. Another thread makes up the missed time, 15 minutes at once and up to a day back.

**Cost.** A missed window that is incomplete is reported, and not asked about again.

**Test.** `AnnouncerTest.aPauseIsMadeUpInShortWindowsWhileThePresentIsWatched`.
