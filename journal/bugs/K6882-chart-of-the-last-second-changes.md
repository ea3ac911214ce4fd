# K6882: a complete `traffic` about the last second later changed

**Found by** a model [comparing shortcuts under faults](../runs/shortcuts-under-faults.md).

**How it showed.** With `since` inside the last second, the window shrank to an instant, and the chart was complete and empty. Later the same window had a span.

**Cause.** An empty span overlaps a second that has counts, but no time that is unknown.

**Fix.** An empty window is the instant before its end.

**Test.** `BrowserTest.aCompleteChartOfTheLastMomentsStaysAsItWas`.
