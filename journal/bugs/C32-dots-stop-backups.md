# One device named `..` stopped every backup

**Found by** a model testing the operator's tools.

**How it showed.** `backup` exited 2 with "HTTP status 400".

**Cause.** Armeria refuses `..` in a query, as a guard for servers that open files by it.

**Fix.** No route does, so `ServerFlags` allows it. Refusing the name would not have mended clusters that hold one.

**Tests.** `OddNamesTest`.

**Cost.** None.
