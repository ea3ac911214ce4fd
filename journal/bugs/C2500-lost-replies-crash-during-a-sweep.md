# C2500: `why` threw while it judged lost replies

**Found by** `AnswersDuringSweepsTest`, in the first CI run after the fix of W9011.

**Cause.** Replies are now judged over the whole window, which asks whether their headers are in use. That reads the reverse pair's counts. If the destination's switch is not known to have recorded by the window's end, as during a sweep, that pair has no flow, and the counts had no source.

**Fix.** The replies' own flows are then counted.
