# Replay, and the sweep's leader, ran out of heap

**Found by** a model reviewing release 0.1.0.

**How it showed.** A killed node with 123 MiB of journal could not start in the 256 MiB that it had run in. The leader of a sweep died on 250 switches
with 3,000 flows each.

**Cause.** Replay put everything back into the tails and sealed nothing. `Destinations` gathered every version of every flow in one list.

**Fix.** Replay seals as the running store does, once the tails pass half their limit. A shorter journal would have done too, at the price of copying
quiet tails forward far more often. `Destinations` takes records as they come, within one [allowance](C02-one-question-ends-every-node.md), and halves
a batch or a span of time that is too large.

**Tests.** `RecoveryTest.aReplayTakesNoMoreHeapThanTheTailsMay`, and `MarkerTest.rewritesAreFoundInMoreFlowsThanFitInMemory`.

**Cost.** Not measured. If one switch holds more flows at one moment than an allowance, that sweep forgets no removed entries.
