# C6454: Python could not take a device from a running writer

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** 12 of 12 new writers were refused.

**Cause.** The beginning was dated at the call and sent up to 0.25 s later, when the old writer had marked a later time.

**Fix.** Opening is a round trip, which tries again with a later date. See [how Python reaches a cluster](../decisions/python-reaches-a-cluster.md).

**Test.** `ReachTest.test_a_newer_writer_takes_a_device_over`.

**Cost.** A takeover can wait up to 2 s.

**What is left.** In an outage `device()` returns unanswered after 10 s, as programs of 0.2.0 expect it to return. If the name then proves taken, the device stops with `Refused`. So it does if the last writer began within the second by which its clock was ahead, since that has the higher number.
