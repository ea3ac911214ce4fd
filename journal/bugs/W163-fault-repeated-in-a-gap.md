# W163: a fault that was repeated in a switch's gap was blamed on its first making

**Found by** a model that restarted the devices of `checks/promise-check`'s fabric at random, in one process.

**How it showed.** A line was removed. While the switch was unheard, it was put back and removed again. With an app that declares no rules, a complete answer about the second outage named the first removal.

**Cause.** The entry's last record cites the first removal, and the gap had ended before the moment that was diagnosed.

**Fix.** The answer names the switch as `gap` if it was unheard after a cause had been taken back and made again. A slow switch would have left the same records, so neither removal can be named for certain.

**Test.** `CausesAcrossRestartsTest.withoutRulesNothingShowsWhetherItCameBack`, seen to fail first.

**Cost.** Those answers are incomplete.
