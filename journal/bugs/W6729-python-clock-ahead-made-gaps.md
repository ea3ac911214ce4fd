# W6729: a Python host whose clock was 0.7 s ahead made every second a gap

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** Every answer was incomplete, though the manual allows a second. The clock was simulated.

**Cause.** Seconds closed 0.3 s after their end by the host's clock, before the sources had finished them.

**Fix.** Each reply's `Date` bounds the host's lead, and the least of the last 40 is taken off the watermark.

**Test.** `MarksTest.test_a_clock_that_is_ahead_closes_no_second_early`.

**Cost.** `Date` has whole seconds, so counts close up to 0.25 s later, and up to a second at the start.

**What is left.** Packets that a source with a slow clock has dated can still come late, which is a gap and no wrong answer.
