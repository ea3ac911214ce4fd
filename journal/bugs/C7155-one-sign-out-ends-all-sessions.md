# C7155: one sign-out locked a credential out of the page

**Found by** a model testing the fix of [K6883](K6883-sign-out-left-the-session-valid.md), which had caused it. No release has it.

**How it showed.** In a credential's last 12 hours, *Sign out* ended all of its sessions, and every later one.

**Cause.** A session is named by its expiry, and those all ended with the credential. I had seen that, and taken it for safe, without thinking of the later ones.

**Fix.** Such a session stops short by a thousandth of the credential's remaining life, 43 s at most. A new field in the token would be plainer, but a node of 7e1790c would refuse that token during an upgrade.

**Test.** `SessionsTest.aLaterSessionEndsLater*`.
