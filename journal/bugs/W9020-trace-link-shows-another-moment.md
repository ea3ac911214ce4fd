# W9020: a Trace link showed another moment

**Found by** a model using the page. **Fixed.**

**How it showed.** A trace at an age just before a fault said "delivered". Its address, opened 8 s later, said "discarded".

**Cause.** The address kept what was typed: an age, or no time. Why puts its answer's window there, and Trace did not.

**Fix.** Once the ways are shown, the address has the reply's `at`. The form keeps what was typed, so pressing Trace again asks about the present again.

**Test.** The page's `the address of a trace at ... holds the moment that it shows`, with an age and with no time.
