# W6608: `tuples` missed a key in another spelling

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** `2001:0DB8:0:2::/64` gave a complete, empty list. `explain` found the route.

**Cause.** Only `explain` put a typed key in its plain spelling.

**Fix.** `tuples` does too.

**Test.** `BrowserTest.aKeyIsFoundInAnySpelling`.
