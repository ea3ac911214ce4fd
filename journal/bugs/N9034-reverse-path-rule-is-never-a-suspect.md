# N9034: a reverse-path rule was never a suspect

**Found by** a model trying the examples of nft(8). In `fib saddr . iif oif missing drop`, "missing" was read as an interface that no packet of the fabric uses.

**Fix.** `oif` after `fib` and its keys is a route's interface, and limits nothing.

**Test.** `KernelSuspectsTest`.
