# L1130: an agent of 0.1.0 begins an incarnation again after a rollback

**Found by** a model testing the fix of [L950](L950-incarnation-begun-again.md) with older agents.

**How it showed.** As L950: one id was acknowledged with two contents.

**Cause.** Such an agent's claim has no token, so `UnusedIds` asked only whether the firm part covers its end. A claim has no entries and no mark, so even nothing covered it.

**Fix.** A claim's end is the mark that it is kept as, just before its beginning. Sending it on to another number [was tried before](../decisions/who-writes-after-a-boot.md), and refuses writers that need their own.

**Test.** `OldDiskTest.aClaimWithoutAToken*`.

**Cost.** An agent of 0.1.0 that starts after a boot with a peer away waits for that peer, as JSON writers do. Its `open` throws when its wait runs out, as with two nodes down.
