# C17: the map froze, or an agent never found it

**Found by** a model reviewing release 0.1.0.

**How it showed.** A keeper with a short snapshot digest was elected and never became ready. With two of five down, draining a third took the keepers' majority. Replacing one of two keepers failed. An agent tried only the members that held shards.

**Cause.** Ratis takes an unreadable snapshot for none. `Roster` removed the draining keeper before the dead ones. The agent had links only to the nodes in its placement.

**Fix.** A keeper whose log starts after its snapshot joins anew. That is checked before Ratis starts: checking afterwards left its updater spinning, and its close hung for good. `Roster` removes those that are down first, and grows before it replaces one of two. An agent that hears nobody tries every member.

**Tests.** `KeepersTest.aKeeperWithADamagedSnapshot*` and `aSoleKeeperThatIsDrainedHandsOver`, `RosterTest`, `MembersWithoutShardsTest`.

**Cost.** None known.
