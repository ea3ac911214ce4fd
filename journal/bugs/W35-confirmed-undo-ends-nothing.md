# A cause was confirmed whose undoing ends nothing

**Found by** a model reading the docs on diagnosis and causes.

**How it showed.** A window that ended 60 ms after a link failed named the link, and not the bug that kept it in use. A dead switch was
confirmed where a hidden rule wrote to it.

**Cause.** The replay ran before routing had reacted. And a version was listed as untried only if its declared rules made a tuple.

**Fix.** The causes are sought again once rerouting has come (`Rerouted`). A replay that revives a switch lists every version that came
meanwhile and may write to switches, so the answer is not confirmed.

**Tests.** `ReroutingTest`, and `DeadSwitchTest` in the simulator.

**Cost.** Fewer confirmed answers where a switch is dead and an app was deployed since.
