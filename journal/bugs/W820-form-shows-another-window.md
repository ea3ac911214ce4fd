# W820: the link of a past loss opened a form with another window

**Found by** a model using the page in Chromium.

**How it showed.** A loss in a trace of yesterday led to the right cause, under a form that said `15m`. Asking again gave another answer.

**Cause.** The link names only `until`. The box showed a window only if it had `since`, and otherwise the default.

**Fix.** A place that names only its end shows the beginning that the recorder chose, in every view. Adding `since` to that one link was the other way. It would have left typed and shared addresses wrong, and copied the default into the page.

**Test.** faithful.spec.ts, "a loss in a past trace leads to a form with that window", which read `15m` before.

**Cost.** For such an address the box is empty until the reply comes.
