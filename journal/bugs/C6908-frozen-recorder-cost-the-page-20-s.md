# C6908: one frozen recorder cost the page 20 s

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** Incidents, Losses and Changes waited that long before they asked another node.

**Cause.** A survey is slow on a healthy node too, and costly to ask twice. The page could not tell slow from frozen.

**Fix.** While it waits, the page asks the same node for its map every 0.3 s. If that takes 0.6 s, it asks the next node.

**Test.** `limits.spec.ts`, under this id. It runs on a clock of its own.

**Cost.** Up to three small requests a second while a reply is awaited. Over a round trip of 0.6 s, a slow question is asked twice.
