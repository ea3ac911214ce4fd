# C6400: Python could not record into a restored cluster

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** Old and new devices were refused.

**Cause.** It opened each with a progress line, which [such a cluster refuses](../decisions/a-devices-first-line-after-a-restore.md).

**Fix.** A name that is refused is opened again with a record: a gap, which `restated` ends. See [how Python reaches a cluster](../decisions/python-reaches-a-cluster.md).

**Test.** `ReachTest.test_many_are_taken_over_without_a_round_trip_for_each` takes the same way. The finder's script restores a cluster.

**Cost.** `device()` is a round trip, of about 12 ms.
