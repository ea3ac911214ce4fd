# W1007: a copy from the HTTP export's defaults gave `no_fault` for a silent outage

**Found by** a model testing the fix to W920.

**Cause.** `Exporter` wrote `"without": "counts"` only with `expired=name`, which the command sends.

**Fix.** Every export has the field.

**Test.** `ExportedCoverageTest.countsThatTheSourceHadHaveExpiredInTheCopy` compares the two forms.

**Cost.** One more read for a page with a progress line, and `unreachable` if that read is uncertain. Earlier releases refuse to record the field.

**What is left.** The defaults still leave out C921's opening line, so such a copy says `unknown` between an incarnation's beginning and its first record.
The plan was to add it too. But the fixtures of `StoredDataTest` pin the number of lines that the defaults give, and their `tor-3` would gain one: a reply may gain fields, not lines.
`ExportedCoverageTest.theDefaultsKeepAnIncarnationsBeginningToo` is expected to fail.
