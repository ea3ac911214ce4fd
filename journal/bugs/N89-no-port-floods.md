# N89: a bridge on which no port floods was a complete `no_fault`

**Found by** a model testing real Linux bridges, once.

**How it showed.** With `flood off` on every port, a server whose entry had aged out could not be reached. The probes' host, which sends all the time, could.

**Cause.** A port's options counted only if they differed from the others'.

**Fix.** `flood off` and `bcast_flood off` are selective also where most ports have them.

**Test.** `KernelListingTest.soAreAllIfNoneFloods`.

**Cost.** A bridge that is meant to be so needs `--harmless`.
