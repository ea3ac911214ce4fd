# L7151: `close()` in a signal handler raised, and lost records

**Found by** a model that tried to break the writers' fixes. It was never released.

**How it showed.** In 4 of 10 busy programs, about 2,000 records each. It worked in 0.2.0.

**Cause.** The fix of C6725 kept the sender out of an interrupted call by refusing to wait. The wrong guess was that saying so in the manual would do.

**Fix.** A call that finds that the sender has been in begins again, or raises if the recorder has closed. So a handler may wait.

**Test.** `LossTest.test_a_handler_may_flush_close_or_raise_wherever_it_interrupts_a_call`.

**Cost.** It relies on where CPython runs handlers.
