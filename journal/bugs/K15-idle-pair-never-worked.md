# K15: a pair that sent nothing was `never_worked` under an old deny of telnet

**Found by** a model reading the journal.

**How it showed.** The same pair was `no_fault` as soon as one packet arrived.

**Cause.** Only a delivered packet could clear a filter that was as old as the records.

**Fix.** For a filter of services, so do counts that are kept and have none of the pair's packets. Without counts nothing is known of use, and the filter is still named.

**Test.** `HarmlessLossTest.aPairThatSendsNothingHasNoFaultUnderAnOldDenyOfTelnet`.

**Cost.** None.
