# After a restart, a removed line was forgotten

**Found by** a model reviewing release 0.1.0.

**How it showed.** A reconnect or an adapter's restart turned the right answer into `unexplained`, or into `never_worked` with an old deny.
A line that was removed during the gap gave a complete `unexplained`.

**Cause.** `Read.Select` takes a key's first version only from the current incarnation, and no device restates a removal. Nothing at all
records that a key was not restated.

**Fix.** `Continuity` reads a device's incarnations as one history, for every read of the search. An earlier removal still stands. A key
that was not restated gets an implied removal, which cites the inputs that changed in the same gap, or else the app's new version. An
implied removal that is itself a cause is named without an author, and makes the answer incomplete (`gap`). `Read.Select` keeps its meaning,
which caches and old nodes share.

**Tests.** `CausesAcrossRestartsTest`; `FabricTest.aLineThatWentWhileTheAdapterWasDownIsAGap`, which now also expects the line; the
example's `anOmissionThatCameWithARestart`.

**Cost.** A read with removals on a device that has restarted fetches all versions of those keys. Speed was not measured. No change of
format or protocol.

Restating removals in the adapters was not chosen: it would not help other writers, nor what is already stored. A declared rule's output
gets no implied removal unless an input changed, since it would pass for an entry of unknown origin, and the rule can be asked instead.
Below the retention floor a missing restatement proves nothing, as a sweep drops those.

The two Open vSwitch repros no longer set up: they wait for a complete `no_fault`, which needs probes since N03.
