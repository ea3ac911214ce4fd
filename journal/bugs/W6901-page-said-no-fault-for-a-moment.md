# W6901: with When set to `now`, the page said "No fault" during silent loss

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** The window had no length.

**Cause.** No second of counts overlaps such a window. It is the recorder's W6601.

**Fix.** None in the page. The recorder now looks at the last whole second.

**Test.** `limits.spec.ts`, under this id.

**Cost.** None.
