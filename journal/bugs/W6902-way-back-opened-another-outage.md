# W6902: "Ask why" on a row about the way back opened another outage

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** With two outages of the way back, both rows led to the later.

**Cause.** Each link had the whole window, and an answer is about its window's last outage.

**Fix.** The link's window ends with the row's outage.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None. Two outages that overlap still share an answer.
