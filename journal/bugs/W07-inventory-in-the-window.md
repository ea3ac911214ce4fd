# W07: the inventory at the window's end was applied to all of it

**Found by** a model reviewing release 0.1.0.

**How it showed.** A moved rack, or a retired controller or monitor, erased an earlier outage or its cause. A new rack had an outage before it existed.

**Cause.** The inventory was read at one moment. Racks had since been mended (loss-pipeline.md), but not the devices.

**Fix.** `Inventory` reads everything over the span. A cause is sought with the controllers of its moment. A monitor's word holds until it is retired, since it can never take it back.

**Test.** `UnknownTimeTest.aRetiredMonitorStillExplainsItsOutageAndItsWordEndsWithIt` and `aRetiredControllersDeployIsStillBlamed`; for racks, `FeedsTest`.

**Cost.** None.
