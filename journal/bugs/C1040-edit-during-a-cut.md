# C1040: an edit during a cut makes a replaced adapter take the fabric back

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** An adapter was cut off and replaced, and the inventory edited. When the cut ended, it took every device back, and its replacement stopped for good.

**Cause.** Before following an edit it asked only whether it had heard of a takeover, which one that is cut off never has.

**Fix.** `AdapterLoop.wasReplaced` writes to a device that the adapter holds, and waits for the cluster's answer. That covers probes and kernels too.

**Test.** `AdapterLoopTest.oneThatIsCutOffWaitsToLearnWhetherItWasReplaced`.

**Cost.** One record at each edit. While the cluster is away, the adapter goes on by the old inventory, which lags.
