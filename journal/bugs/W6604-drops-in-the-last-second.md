# W6604: 1,000 drops in the window's last second were "no fault"

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A port had been denied and idle for long. Its first packets came in the last second of the window.

**Cause.** Whether headers are in use was judged by the seconds that had closed before the end, though "no fault" had waited for the last one too.

**Fix.** An answer that has the last second's counts judges use by them. An open fault still waits for none, so its `traffic` can lack that second.

**Test.** `LastSecondsTest`.
