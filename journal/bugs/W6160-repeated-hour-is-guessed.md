# W6160: a time that the clocks repeated was guessed

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** `2026-10-25 02:30 Europe/Berlin` came twice, and was read as the first. A time that the clocks skipped was moved on an hour, and so was the same time of the day before.

**Cause.** `ZonedDateTime.of` chooses in silence.

**Fix.** The day is chosen first. A time that it has twice, or not at all, is refused, with the two offsets to write.

**Test.** `TypedTimesTest`.
