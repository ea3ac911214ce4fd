# The guilty prefix-list entry was left out

**Found by** a model reviewing release 0.1.0.

**How it showed.** On FRR, after an adapter's restart or with a deny that was older than the route, the route-map's innocent lines were
confirmed and the deny was not named.

**Cause.** The search followed premises that were absent. `list_match` was present, with the value `deny`, and nothing asked what made it
so.

**Fix.** Where several firings give one key different values, the winner's witnesses are followed too: undoing one lets the next value
through. That holds for any rival rows and for aggregates.

**Tests.** `CauseSearchTest.anOldLineThatOutranksAPermitIsACause`; `FilterCausesTest.aDenyThatIsOlderThanTheRouteIsNamed` and
`aDenyIsStillNamedAfterTheAdapterHasRestarted`.

**Cost.** More candidates where keys have rivals. Speed was not measured.

The repro with the restart no longer sets up: it waits for a complete `no_fault`, which needs probes since N03.
