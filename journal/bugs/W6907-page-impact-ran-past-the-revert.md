# W6907: the impact's window runs past the revert

**Found by** a model that used the page as an on-call engineer would.

**How it shows.** The shares are of a window that is up to 15 minutes too long.

**Cause.** The page shows the reply's window, so it is the recorder's W6651.

**Still open, in part.** With that fixed, the browser tests' fabric still shows it. A line stood for 45 s, the switches stopped recording 37 s later, and the list is incomplete, over 133 s: "45,000 of 82,000". Why `LossSearch.overItsLife` keeps the longer window there was not traced.

**Test.** `limits.spec.ts`, under this id, which is expected to fail.
