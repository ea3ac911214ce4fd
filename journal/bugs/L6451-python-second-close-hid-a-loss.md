# L6451: a second `close()` in Python returned with nothing saved

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The first timed out in an outage. The second returned at once, and the program ended.

**Cause.** `close` set a flag, and went by that flag.

**Fix.** Each call waits for the round that holds the last records, and the sender runs until that is acknowledged.

**Test.** `LossTest.test_close_returns_only_once_all_is_saved`.

**Cost.** None.
