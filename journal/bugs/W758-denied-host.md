# W758: a wholly denied host was `no_fault` beside a port filter

**Found by** a model testing answers and lists.

**How it showed.** `why 1 10.0.2.66` said "No fault" above a trace in which every packet was denied.

**Cause.** As for [W754](W754-denied-protocol.md). Also, two filters that each spare something could together leave nothing.

**Fix.** The same, and no loss is harmless while unused headers are all that was asked about.

**Test.** `HarmlessLossTest.aHostThatIsAskedAboutIsDeniedWhateverAnEarlierSwitchFilters` and `filtersThatTogetherLeaveNothingAreNotHarmless`.

**Cost.** As for W754.
