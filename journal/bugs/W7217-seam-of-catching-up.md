# W7217: `watch` skipped a silent loss that ended at a seam of its catching up

**Found by** a model testing the fixes of `watch`. The loss ended 1.5 s before a 15-minute window did. The fix of W6910 had brought it.

**Cause.** Silent loss is called open until some seconds after its end. It was left to the next window, which had none of it.

**Fix.** The windows overlap each other, and the present, by 30 s.

**Test.** `AnnouncerTest.missedWindowsOverlapEachOtherAndThePresent`.
