# A faulty deploy during another outage stays `in_flight`

**Found by** a model testing the fixes to diagnosis.

**How it shows.** A rack's announcement is removed, a version that leaves the rack off the spines is deployed, and the announcement is put back. The app makes no statements.
The answer names the version, and is `in_flight` for good.

**Cause.** The spines record nothing after the removal. Their records would be the same if neither later change had reached them, and the removal would then be the cause.

**Not changed.** This is [W66](W66-hidden-change-without-statements.md), where two attempts to complete such answers gave wrong ones. With statements it is complete. The README's limits say so.
