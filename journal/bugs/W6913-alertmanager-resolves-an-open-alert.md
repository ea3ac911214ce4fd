# W6913: Alertmanager resolved an open alert every 30 s

**Found by** a model testing alerts against real Prometheus and Alertmanager. Its `resolve_timeout` was 20 s, and each reminder paged again.

**Cause.** An open alert stated no `endsAt`, so Alertmanager gave it that timeout.

**Fix.** It ends five minutes after each reminder.

**Test.** `AnnouncerTest.aRealAlertmanagerHoldsTheAlertUntilItEnds`.
