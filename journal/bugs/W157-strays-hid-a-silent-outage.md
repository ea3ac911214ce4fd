# W157: a default deny's strays hid a silent outage

**Found by** a model testing the answers.

**How it showed.** A spine lost a quarter of the packets for 50 s. The answer was `never_worked`, by a default deny that dropped five packets a second.

**Cause.** Any open fault came before a loss that only the counts show.

**Fix.** A deny that has taken the same headers from the start gives way to such a loss that is over, as it does to one in the tables.

**Tests.** `MixedFiltersTest.straysHideNoSilentOutage`, seen to fail without the fix.

**Cost.** One look back when both are there.
