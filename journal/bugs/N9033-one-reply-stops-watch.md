# N9033: one webhook's reply stopped `watch`

**Found by** a model with three webhooks: a sound one, one that stalls after its headers, and one that refuses one incident.

**Cause.** Alerts were sent while a list was being taken, so the first failure ended the list. And Java's request timeout ends with the headers.

**Fix.** A list only queues alerts, in the state file. One thread for each receiver delivers them, and a failure holds up only its own incident, for 5 s at a time. The body of a reply is never read.

Catching the failure inside the list's loop would have been shorter. But the list could then not count as dealt with, so under a lasting refusal its window would have grown until it was too large.

Alertmanager's rules for clients were not met either. `watch` now takes every instance, repeats an end for five minutes, and labels alerts with the cluster.

**Tests.** `AnnouncerTest`.
