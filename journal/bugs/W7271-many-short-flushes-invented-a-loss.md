# W7271: many short flushes in Python invented a loss

**Found by** a model testing the fix of [W7153](W7153-opening-devices-one-by-one-invented-a-loss.md).

**How it showed.** A collector flushed 562 times in 9 s, and then reported its counts. Meanwhile `why` gave a complete loss of all packets.

**Cause.** A wait under 150 ms held no mark, however many there were.

**Fix.** The grace of 0.3 s leaves out every wait for a flush or for room since the program's last count.

| Other ways | Outcome, on paper |
|---|---|
| Join waits that follow each other, as for openings | A program that flushes seven times a second never marks its counts |
| Leave out every wait, across counts too | One that flushes each count falls tens of seconds behind |

**Test.** `MarksTest.test_short_waits_add_up_unless_the_program_counts_between_them`.

**Cost.** The marks of a program that does little but flush are late until it counts.

**What is left.** Any count, of any device or thread, ends the sum of short waits.
