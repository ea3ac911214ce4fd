# C6724: Python never finished a backlog on a slow link

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** At 2 Mbit/s it tried the same request for ever.

**Cause.** A request had 4 MiB and 5 s.

**Fix.** After a timeout the next has half the size and twice the time.

**Test.** `ReachTest.test_a_slow_link_gets_smaller_requests`.

**Cost.** Requests begin at 256 KiB.
