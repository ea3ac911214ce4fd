# W6409: a relation named `retired` hid a silent device

**Found by** a model testing the operator's tools.

**How it showed.** A repository had lines in a relation of its own, `retired(switch)`. After two silent hours, `status` called it retired, and not lagging.

**Cause.** Five readers took any tuple of that name for a retirement.

**Fix.** `Relations.isRetirement` wants the tuple that `device retire` writes: no fields, and no source. Refusing the name would have broken writers that use it.

**Test.** `StatusReportTest.aRelationThatOnlySharesTheNameRetiresNothing`.
