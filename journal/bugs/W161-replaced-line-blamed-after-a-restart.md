# W161: a line that was replaced in a switch's gap was still blamed

**Found by** a model that restarted the devices of `checks/promise-check`'s fabric at random, in one process, and let changes reach switches while they were unheard.

**How it showed.** While a switch was unheard, a faulty line was removed and another gave the same entry. With an app that declares no rules, both were named.

**Cause.** A restated entry with the same input keys shares the fate of its earlier version, so that a respelled line stays one cause. That was also applied when an input had gone and come back.

**Fix.** It is not if an input was removed between the versions that the two records cite.

**Test.** `CausesAcrossRestartsTest.aLineThatWentWhileItsSwitchWasUnheardIsNoCauseBesideTheOneThatTookItsPlace`, seen to fail first.

**Cost.** One read of each input's versions for a restated entry.
