# W6905: "No incidents" stayed after the list could not be renewed

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** An error appeared above a calm headline.

**Cause.** The list was drawn from the last reply alone.

**Fix.** The headline says that it is unknown, and since when. The old rows stay below it.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None.
