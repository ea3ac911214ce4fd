# T4813: `EngineerTest` counted a trial copy after a slow handshake

**How it showed.** On full cores the test saw three requests for one question, where it expects two.

**Cause.** A first handshake that takes over 2 s puts the node on probation, and the client then sends it a copy of the next question, as it should. With the stand-in nodes started 2.6 s late or more, the test failed just so six times of six. The failed run's own requests were not logged, but no other path asks a node twice when none says that it is busy.

**Fix.** Another client makes the cold handshakes first. No assertion changed. With the late start it then passed six times of six.
