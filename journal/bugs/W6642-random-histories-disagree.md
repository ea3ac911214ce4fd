# W6642: the lists disagreed with `why` in three of four random histories

**Found by** a model that held the lists to `why`. Its driver made faults that come, go, return and overlap, on real processes.

**Cause.** W6161, W6640, W6643 and W6646 together.

**Fix.** Theirs. See [every-spell.md](../decisions/every-spell.md).

**Test.** `ListsAgreeWithWhyTest` does the like in memory: 65 devices, late records, a list after every step, and `why` about every pair. Of 30 further seeds, none had a wrong or needlessly incomplete `incidents` or `losses`. In seeds 102 and 114, `impact` lacks the controller's rules, though every answer that the test asks for is complete. That was not traced.
