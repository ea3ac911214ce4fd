# W7153: opening Python devices one by one invented a loss

**Found by** a model that tried to break the writers' fixes. It was never released.

**How it showed.** 500 calls took 6 s, and meanwhile `why` gave a complete loss of all packets at the first.

**Cause.** Opening had become a round trip, and waits under 150 ms hold no mark.

**Fix.** Openings that follow each other within 150 ms are one wait. The Java agent has no such rule: a switch there marks nothing before its first count or `countFrom`, which belongs after the openings.

**Test.** `MarksTest.test_nor_one_that_is_in_hand_while_devices_are_opened_one_by_one`.

**Cost.** A program that opens seven devices a second for ever holds its counts back.
