# The page asked about another time than was typed

**Found by** a model reviewing release 0.1.0.

**How it showed.** Some forms were read in the browser's zone, an end took today's date, and `15:45-16:10` was a zone. Shown times lost digits, so
Browse at an entry's own time left it out.

**Cause.** The page had a parser of its own that fell back on `Date.parse`, and cut times to milliseconds.

**Fix.** The page sends what was typed, and the recorder's `TypedTimes` reads it or refuses it. Times are shown with every digit that is not zero. See
also [W46](W46-hyphen-read-as-a-zone.md).

**Tests.** `TypedTimesTest`. The page's tests run at UTC+5:45, with `a time that the page shows finds its entry again`.

**Cost.** None.
