# C829: things that the page offered did not work

**Found by** a model using the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Every window that Losses suggested was refused as too long | It had Why's suggestions, and its limit falls with the number of devices | It suggests windows as long as the one that it has just listed: the latest, and the one before |
| Dragging the timeline by touch did nothing | uPlot follows only a mouse | Pointer events set its selection |
| A shared question was lost when the sign-in link was opened in its tab | The link replaces the address | The tab keeps its place while it awaits signing in |
| Filtering Browse by `DISCARD` gave no rows and no message | The filter minded case | It ignores case, as the completions now do, and says when nothing fits |

Working out the longest window in the page was the other way for the first. It would have copied the recorder's limit.

**Tests.** faithful.spec.ts has one for each, which failed before.

**Cost.** Losses suggests nothing until it has a list.
