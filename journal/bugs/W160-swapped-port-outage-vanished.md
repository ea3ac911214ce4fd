# W160: an outage vanished if its port had been swapped for another

**Found by** a model testing the answers. [W135](W135-new-permit-hid-a-removed-one.md)'s fix made it worse.

**How it showed.** One commit removed a permit and added another, and the first was put back. The answer was `never_worked`, and the outage was listed nowhere.

**Cause.** The new port's loss, as old as the records, touched the outage. So they were one spell, which joined the standing loss.

**Fix.** Ports that were shut along with the standing loss join it first, if the spell has gone on to other ports.

**Tests.** `MixedFiltersTest.aPortThatIsSwappedForAnotherHasItsOwnOutage`, seen to fail without the fix.

**Cost.** One more look back beside an allow-list.
