# T3002: `RealFrrTest` took two cuts for one moment

**How it showed.** The first answer that showed the loss named one of two cut links, completely, with a share of 0.5.

**Cause,** from the records and the manual, since the answer's window was not logged. The cuts reached the tables 270 ms apart, and the question took 5.3 s on a busy machine. A window ends before a failure that may yet prove a transient, which is known after 5 s.
Between those two deadlines the first cut is an outage, and the second may not be. The window then ends 1.6 s before the question, just before the second cut, and the answer is true of it.

**Fix.** The test lets an answer name one cut only if it is complete, has a share under 1, and its window ended before the other cut's record. The next different answer must name both, as before. That branch has not been seen to run.
