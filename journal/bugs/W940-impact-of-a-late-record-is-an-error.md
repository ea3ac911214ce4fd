# W940: `impact` of a record whose device is behind says that there is no such record

Found by `RandomGapsTest`, in 5 of 300 histories. `NamedChange` took every record beyond the mark for a mistyped id.

**Fix.** If the device is over 3 s behind, the list is incomplete and names it, as it was for `FILE:LINE`. So is that of a mistyped id on such a device.

**Test.** `UnknownCountsTest.theImpactOfARecordThatMayStillComeIsIncomplete`.
