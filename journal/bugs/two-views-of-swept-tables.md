# C95: a question failed when an outage had ended below the floor

**Found by** running `AnswersDuringSweepsTest` on 12 incidents, and again by the outside check's retention trial, as an HTTP 500. It was never released.

**Cause.** To date a loss across a floor (W340), timelines read the tables below it through the keys that a sweep has left whole. Leaks and descriptions still read the plain tables.
An outage that lay wholly below the floor could be in one view and not the other.

| Tried | Outcome |
|---|---|
| Give such an outage's leaks the timeline's view | The next reader, `Descriptions`, failed alike, within 40 incidents |
| **An outage that ended below the floor dates nothing, and is not shown** | 2,256 answers about 40 incidents: no failure, and all 345 complete ones were as before the sweep |

**The test.** It drew its questions and its sweeps from one random stream, of which a sweep took one number for each read. So a change that saved reads changed the questions, to six that no sweep left complete,
and its guard against asserting nothing failed. The sweeps now have their own stream. It also runs 12 incidents, where one had missed this bug.
