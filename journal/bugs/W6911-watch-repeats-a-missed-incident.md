# W6911: `watch` sent a missed incident 116 times in 30 s

**Found by** a model testing alerts against real Prometheus and Alertmanager. The incident began and ended during a pause.

**Cause.** `watch` forgot what had ended before the list's last 30 minutes, while its growing window still held it.

**Fix.** It forgets an incident only once no window that it has yet to ask about can hold it. See [W6910](W6910-watch-blind-after-a-pause.md).

**Test.** `AnnouncerTest.aPauseIsMadeUpInShortWindowsWhileThePresentIsWatched`.
