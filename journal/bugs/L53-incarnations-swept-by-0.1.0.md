# L53: incarnations that 0.1.0 had swept were freed without a trace

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade, such an incarnation's ids took other content, and its own lines were refused for a hole.

**Cause.** A stream of stubs below the floor was freed whether or not a sweep had [listed it](L43-freed-ids-take-other-content.md), and the stubs of 0.1.0 list nothing.

**Fix.** A stream with entries is freed only once the stream that stays as the witness lists it. The next sweep that takes anything from the device does that.

**Test.** `BulkAfterSweepsTest.anIncarnationIsFreedOnlyOnceASweepHasListedIt`, not run without the fix.

**Cost.** A device from which nothing is ever swept again keeps those streams, as it did under 0.1.0.
