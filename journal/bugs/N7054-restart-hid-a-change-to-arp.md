# N7054: a restart of the adapter hid that ARP's way had changed

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** A spine's ARP flows were deleted while the adapter was down. The answer was a complete `no_fault`, while every host that had to ask failed.

**Cause.** An entry that a new incarnation leaves out has no record of its removal, and `NeighbourCaches` went by records.

**Fix.** `RestartRemovals` supplies those removals, dated when the device had restated.

**Test.** `BlindSpotsTest.anArpFlowThatIsNotRecordedAgainAfterARestartIsAChange`.

**Cost.** None.
