# C9018: an outage of one interval that never was

**Found by** a model trying the page at ca6e27d. A pair that never worked had counts in intervals of 10 s. Four of ten window starts gave `unknown`, and a loss of 10 s.

**Cause.** A drop is predicted if a leak was open as its interval began. The tables are traced from 5 s before the window. If the window began later than that in an interval,
no leak reached back to the interval's start, and its drops were taken for loss that the tables do not explain.

**Fix.** The first traced state stands for the untraced start of an interval. Tracing from the interval's start would be exact, but the counts that say where it is are read after the trace.

**What is left.** A real outage that ended in that untraced part still shows as counted loss of the interval.

**Test.** `LongIntervalsTest`: the starts at seconds 36 and 39 failed, and those at 30 and 34 passed.

## What was left

If the window's first interval has drops and begins before the trace, the tables are now traced again from its beginning. That costs a second trace and read, only where counts were rolled up.
Test: `LongIntervalsTest.anOutageThatEndedEarlyInTheWindowsFirstIntervalIsNoLossOfTheWindow`.
