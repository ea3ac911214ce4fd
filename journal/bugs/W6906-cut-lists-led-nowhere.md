# W6906: lists and tables were cut, with no way to the rest

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** Losses stopped at 200, a table at 20,000, and Health at 20. An incomplete reply hid that it was cut too.

**Cause.** The limits were constants, and the headline had room for one caveat.

**Fix.** A cut reply says so in a line of its own, and links to ten times as many. Rows that were fetched have a button. Browse takes a key, which finds any entry.

**Test.** `limits.spec.ts`, under this id.

**Cost.** A reply has at most 100,000 rows. Beyond that it takes a key, or a question about the pair.
