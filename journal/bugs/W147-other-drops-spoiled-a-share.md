# W147: any other drop turned an observed share into the nominal one

**Found by** a model testing the answers.

**How it showed.** A port with 1% of the packets was denied, while another switch dropped a few. The answer said 49.8%, observed.

**Cause.** Intervals with another switch's drops were left out, and none was left.

**Fix.** If no interval is free of them, all count.

**Tests.** `SharedDropsTest.alsoBesideTheDropsOfAnotherSwitch`, seen to fail without the fix.

**Cost.** None.
