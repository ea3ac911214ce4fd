# C6761: a founder's early death left the others waiting

**Found by** a model testing the operator's tools.

**How it showed.** A founder died as the cluster began to serve. A survivor said that it "has crashed", and `backup` failed. A moment earlier, writes stopped too.

**Cause.** `/serving` came before the founders had surveyed each other, so a survivor could not vouch for its own blank disk.

**Fix.** It waits until each has caught up. See [when founding ends](../decisions/when-founding-ends.md).

**Test.** `FoundersTest.anyFounderMayDieOnceOneServes`.
