# W825: zooming in ended at an empty window with "No fault"

**Found by** a model using the page in Chromium.

**How it showed.** Four presses of Zoom in, from two seconds around a fault, gave an empty window, a green "No fault", and then an error.

**Cause.** Each press took at least half a second off, however little was left.

**Fix.** Every window that the timeline picks, by button or by dragging, is at least 2 s long, which is the least that always holds a whole second of counts. Zoom in is disabled there.

**Test.** faithful.spec.ts, "zooming in stops at a window that holds a counted second", which failed before.

**Cost.** A shorter window must be typed.

The same report had a second part, that `why` over less than a second says that 0 packets were sent. That is not the page's, and is W960.
