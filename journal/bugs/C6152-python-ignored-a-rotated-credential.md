# C6152: Python ignored a rotated credential

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** After `credential rotate` it got 401 for good.

**Cause.** It read its folder once.

**Fix.** It reads the folder for each connection.

**Test.** `ReachTest.test_a_rotated_credential_is_read`.

**Cost.** None.
