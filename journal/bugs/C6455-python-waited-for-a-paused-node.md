# C6455: Python waited five seconds for a paused node

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** One of three nodes was stopped, and a flush took 5 s.

**Cause.** Every request had a timeout of 5 s.

**Fix.** The timeout follows how long requests have taken, from 0.4 s. See [how Python reaches a cluster](../decisions/python-reaches-a-cluster.md).

**Test.** `ReachTest.test_a_paused_node_is_left_early`.

**Cost.** A request that is suddenly three times as slow is sent twice.
