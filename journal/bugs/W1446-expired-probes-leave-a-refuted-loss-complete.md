# W1446: a loss that probes had refuted was complete once they had expired

**Found by** a model following the lead that copies from exports turn some incomplete answers complete. It was shown in a test, and on no real network.

**How it showed.** The tables deny a pair, and all its probes arrive. The source doubts the loss. A copy from exports, or the source after its counts had expired, gave a complete `cause`.

**Cause.** Only probes that are there could raise the doubt, and an open fault needs no counts.

**Fix.** If the last probes that could meet a leak have expired, the answer says `expired`, and still names the causes. Probes that are late or were never sent change nothing, since a prober may come and go.

**The rest of the lead.** A copy also lacks `context.unexplained`, and so is complete where a newer silent loss made its source incomplete. Its causes are the source's, its loss is `predicted` and `context.traffic` is null, as whenever counts are shed or expired.
That stays: to demand counts would leave no open fault complete in any copy. With all counts and packets withheld from 400 histories of filters and 224 questions about random incidents, 174 answers were complete, each with its source's verdict and causes.

**Test.** `ExpiredCountsTest`, whose first test failed before.

**Cost.** Where probes run, a fault that they can meet is incomplete in a copy from exports and beyond the age of counts, also if they had confirmed it. A backup keeps them.
