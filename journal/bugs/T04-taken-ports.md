# T04: a stopped node's port looked free

**Found by** a model looking for the causes of two failed runs of CI.

**How it showed.** A restarted node found its port in use. With two of three ports taken, `cluster up` said nothing for five minutes. No test had a time limit, so one hang took all of CI.

**Cause.** Ports were drawn at random from those that nobody listened on. `LocalCluster.up` watched only the node that it was waiting for, which was itself waiting for its dead peers.

**Fix.** `LoopbackPorts` hands out ports in turn, by a number in a locked file, and waits at most 2 s for the lock. The file is in the temporary
folder, so it needs no home or cache folder. `up` watches every node that it started. Each test has 600 s, and each test JVM ten times that, which also bounds the property tests.

**Tests.** `LoopbackPortsTest` and `TakenPortsTest`.

**Cost.** None.
