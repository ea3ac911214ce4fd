# L7150: after Ctrl-C, leaving `with Recorder` could raise and lose records

**Found by** a model that tried to break the writers' fixes. It was never released.

**How it showed.** In 3 of 210 runs nothing unsent was saved.

**Cause.** Calls set a flag inside a generator. An exception at its edge left the flag set and the lock held, and `close` then refused.

**Fix.** The flag and the generators are gone. See [L7151](L7151-close-in-a-handler-lost-records.md).

**Test.** `LossTest.test_a_handler_may_flush_close_or_raise_wherever_it_interrupts_a_call`.

**Cost.** None.
