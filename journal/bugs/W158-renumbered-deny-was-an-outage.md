# W158: a new priority of a default deny was a second outage

**Found by** a model testing the answers.

**How it showed.** The answer had `grew`, an outage from then, and more headers.

**Cause.** The priority is in an entry's key, so the loss seemed to have moved.

**Fix.** A place of loss is its entry's key without the priority. That the edit was named as a cause is W172.

**Tests.** `MixedFiltersTest.aRenumberedDefaultDenyLosesTheSame`, seen to fail without the fix.

**Cost.** None.
