# W826: the page's form and labels differed from what it showed

**Found by** a model using the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After Back, port 22 stood above the answer for all ports | The browser restores what was typed, and the answer follows the address | One `Form` for all views turns that off. A page that the browser kept whole asks afresh |
| A broken way back was in the healthy green | The colour followed the verdict alone | It has the warning's colour |
| The second page of Changes was "The latest 500" | One heading for every cut list | "The next 500" |
| Nothing said that Trace's time is UTC | Its label | "At (UTC)", as in Browse |

**Tests.** faithful.spec.ts has one for each of the first three, which failed before. The trace's test in page.spec.ts now finds the field by its new label.

**Cost.** The browser no longer offers earlier entries in the filter boxes.
