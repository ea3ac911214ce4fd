# W6907: the impact's window ran past the revert

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** The shares were of a window 15 minutes too long.

**Cause.** It is the recorder's W6651.

**Fix.** None in the page, which shows the reply's window.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None.
