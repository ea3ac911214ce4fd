# W1007: a copy from the HTTP export's defaults gave `no_fault` for a silent outage

**Found by** a model testing the fix to W920.

**Cause.** `Exporter` wrote `"without": "counts"` only with `expired=name`, which the command sends.

**Fix.** Every export has the field.

**Test.** `ExportedCoverageTest.countsThatTheSourceHadHaveExpiredInTheCopy` compares the two forms.

**Cost.** One more read for a page with a progress line, and `unreachable` if that read is uncertain. Earlier releases refuse to record the field.

**The second fix.** The defaults still left out C921's opening line, so such a copy said `unknown` between an incarnation's beginning and its first record. Every export now has it, unless records before it have expired unnamed
(`ExportedCoverageTest.theDefaultsKeepAnIncarnationsBeginningToo`). The fixtures of `StoredDataTest` pin the lines, so it passes over a new progress line that opens an incarnation, and over nothing else.
A field on the first record would have spared that, but earlier releases refuse to record a field that they do not know.
