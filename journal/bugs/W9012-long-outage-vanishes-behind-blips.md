# W9012: a 45-minute outage vanishes behind eleven blips

**Found by** a model playing an on-call engineer, at ca6e27d.

**Cause.** `context.earlier` held the last ten outages, and nothing said that it was cut.

**Fix.** `Shortlist` keeps the last five and the five longest of the rest, and `earlier_omitted` counts the others. Keeping only the one longest would
have lost the second of two long outages. Outages of equal length give the last ten, as before.

To count them, all outages are now grouped by their repair, and not only the last ten. That read each repair's origin, a round for each. Now outages that
end together and overlap no other need no read, and the others' origins are read at once. With 40 blips and the index, a question makes 349 reads in 100 rounds, as before.
Grouping by times alone was considered, but counts a slow repair as several outages.

**Tests.** `LeftOutTest`, `WayBackTest`, `AnswerWordsTest`.
