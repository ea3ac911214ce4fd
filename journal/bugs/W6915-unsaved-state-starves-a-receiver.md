# W6915: the second Alertmanager got nothing while the state could not be saved

**Found by** a model testing alerts against real Prometheus and Alertmanager. Nobody was paged while the first was down.

**Cause.** The first receiver's failed save threw before the second had been given the list.

**Fix.** A failed save stops nothing. Each receiver's delivering thread reports it, and the next list saves again.

**Test.** `AnnouncerTest.alertsGoOutThoughTheStateCannotBeSaved`.
