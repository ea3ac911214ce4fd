# W152: a question about a copy's earlier time denied what came later

**Found by** a model comparing a copy's answers with those of a cluster that never sweeps.

**How it showed.** `tuples` refused a table that the device first had after the window: "has no table". `explain` listed a device as lagging, with a mark that it had long passed.

**Cause.** Since [L59](L59-later-export-expires-the-copy.md) such a question is shown the device as it was then. Those two are about all of its time.

**Fix.** A question that is refused on the shortened history is asked again of the whole one, where it is answered as `expired` or refused rightly. That covers files, authors and apps too. `explain` takes `lagging` from the whole history.

**Test.** `LaterExportsTest.whatCameLaterIsNotDenied`.

**Cost.** One more read in an `explain` that meets a lagging device. A table that the device first had later is listed as empty and `expired`, where empty and complete would be right.
