# W1022: `changes` omits an incarnation that a node missed

**Found by** a model testing the core with one link broken.

**How it showed.** Two nodes gave different complete lists for one window.

**Cause.** `Writers` learned a device's incarnations from a read at the window's end. A replica asks its peers only if a read reaches what it may lack.

**Fix.** That read spans the window. If no peer answers, the device is named. `RecordedLines`, which says that a file was never recorded, had the same mistake, and reads from the start of time if a number is missing.

**Test.** `ChangeSearchTest.anIncarnationThatTheReplicaMissedIsListedOrNamed` and `aFileOfAnIncarnationThatTheReplicaMissedIsNotCalledUnknown`.

**Cost.** A round among the replicas for a device with a gap in the window, or whose first incarnations are absent. It was not measured.
