# C6802: a gap of two seconds made every question costly for 15 minutes

**Found by** a model that looked for questions which leave the index, at 7e1790c.

**How it showed.** The spines' agents crashed for 2 s. A question with the default window then took 2,897 reads and 86 ms, for 26 and 11.

**Causes.** There were four, each of about 176 reads or traces:

- The index refused a device for any span with a gap, so all its tables were read.
- Each spine's restatement was traced, though it moved no packet.
- Each spine with a gap was asked for its counts, to fill in `traffic`.
- Each was asked again, with a check of its peers, whether a late spool had filled the gap.

**Fix.** The index serves the span, and opens it before the gap if it begins in one. While no packet is lost, a restatement that forwards alike is not traced. The spines' counts are read only if the others' do not add up. Of the gaps that an answer names, 16 are checked. See [one tracer](../decisions/one-tracer.md).

**Tests.** `GapsAndFloorsTest.aGapOnEverySpineCostsNoTable` and the three after it.

**Cost.** An answer that names more than 16 gaps may name one that a spool has just filled, until the feed's next tick. It is incomplete either way.
