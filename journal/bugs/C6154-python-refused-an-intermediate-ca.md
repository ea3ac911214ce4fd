# C6154: Python refused an intermediate CA

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** With `init --ca`, Python 3.11 never connected.

**Cause.** OpenSSL wants a chain to end at a root, unless it is told otherwise.

**Fix.** `VERIFY_X509_PARTIAL_CHAIN`.

**Test.** `ReachTest.test_a_ca_that_is_no_root_is_trusted` looks only at the flag. The finder's script made a real chain.

**Cost.** None.
