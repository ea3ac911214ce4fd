# One loss described as if it were alone: W263, W271, W292, W295, W330

**Found by** the judges on unused seeds, and by a model that tested the filters.

| Id | How it showed | Cause | Rule | Test |
|---|---|---|---|---|
| W295 | A port that fell from its own deny to the default was in neither `loss` nor `earlier` | Two pieces of code decided whose its packets were. One left its outage out, as a newer one died at the same entry. The other did not charge the newer one, as that entry was older | An outage is left out only if the newer one is charged with its headers, by the code that describes it | `RandomFiltersTest`, seed 9910946 |
| W263 | `never_worked` under permits for hosts above a deny of half a rack | Only a deny of the whole rack could be an allow-list's | A deny is an allow-list's if its switch lets through some headers between its prefixes, however wide | `HeadersInUseTest.anAllowListOfHostsMayCoverPartOfARack` |
| W271 | `restores` had packets that an older deny would still drop | It was a copy of `loss.share` | It is what the loss's headers lose now, less what they lose in the replay | `MixedFiltersTest.mendingADeadHopRestoresNothingThatADenyBehindItTakes`, and the next two |
| W292 | No repair was named as a line, removed in the first state, was put back | A removal's record carries the old text, so putting it back looked like a return to the faulty text | Versions are compared by what the key holds after them | `HardMomentsTest`, seed 77200075 |
| W330 | Under an old deny of telnet, 48 of 50 healthy pairs read `never_worked`, one with 949 of 949 packets delivered | Only 2,000 packets could show a port unused, and most pairs are quieter | Headers that were always shut and took no packet are unused once any packet arrives. A new deny still needs the 2,000, and a pair that sent nothing still reads `never_worked` | `HeadersInUseTest.aQuietPairClearsOnlyAPortThatWasAlwaysShutAndTookNothing` |

**What no count can tell.** Where the share was counted and an older deny in use stands behind the fault, the counter does not say which of those packets it would have taken.
Recorded packets do, if it takes whole classes of headers. Otherwise `restores` is null.

**Not chosen.** Taking the least of all the replays that delivered needs no change to `Trace`. But the same code traces other moments too, at which an older deny may have stood that is gone now.
