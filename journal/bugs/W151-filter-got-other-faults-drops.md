# W151: `impact` gave a filter the drops of other faults

**Found by** a model testing the answers.

**How it showed.** An idle host's quarantine had all the packets that another line dropped on another switch.

**Cause.** A cause was given every leak of its spell. A filter on some headers is a cause of any wider loss, since its headers would still be lost without that.

**Fix.** Such a filter has only the leaks at its own entries, and no other change has those (`ChangeLeaks`). If another deny shares its switch and the drops did not rise with it, they are left out and the list is incomplete.

**Tests.** `MixedFiltersTest.whichIsGivenNoneOfItsPackets` and `norThoseOfABlackholeBeforeIt`, seen to fail without the fix.

**Cost.** One more search for each deny of a spell with several. With [W166](W166-older-denys-impact-was-empty.md), 15% of 1,500 random histories of filters have an incomplete `impact`, where 4% had.
