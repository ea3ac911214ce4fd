# W6646: an outage in late records was never listed

**Found by** a model that held the lists to `why`. A spine was cut off from the recorders while it denied a pair, and the pair was then steered away. Once its records had come, the list was complete and empty.

**Cause.** The sweep laid the late deny over the newer tables, in which no packet came to it.

**Fix.** `Alterations` notices a late change that crosses a newer one of a drop, and the survey is then built again in order. Where that would take long, the survey is kept, and lists of that time are incomplete.

**Cost.** Reading a small fabric again, and 15 minutes of incomplete lists in a large one. [every-spell.md](../decisions/every-spell.md) has how often.

**Test.** `WideIncidentsTest.anOutageInLateRecordsIsListed`, `aFabricThatIsTooLargeToReadAgainSaysThatItMayLackOne`.
