# W6645: a row kept one confirmed cause, whose undo no longer helped

**Found by** a model that held the lists to `why`. On 64 devices, a second line denied the same packets behind an old discard. `why` named both, and the list only the first.

**Cause.** A finding was kept for eight times its age, unless packets moved. The second line moved none.

**Fix.** `Alterations` notes when an entry last changed on the way to each destination. An open finding from before that is asked about again.

**Cost.** It goes by destination, so a change on another pair's way to it also costs a question.

**Test.** `WideIncidentsTest.aKeptIncidentGainsACauseBehindItsDrop`.
