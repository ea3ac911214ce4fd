# C6300: an emptied node ran out of memory on swept restarts

**Found by** a model testing memory at its limits.

**How it showed.** With 60,000 swept starts and heaps of 128 MiB, an emptied node died at every try. Unswept, it refilled.

**Cause.** A stream with a peer's stubs stayed resident until it had been compared, which comes after the refill. And nothing held copying to the pace of paging.

**Fix.** Such a stream is paged out, and only its floor stays, in `Uncompared`. Copying waits while the store is behind with paging, unless a question or a write waits for it.

**Tests.** `PagingTest.oneWithAPeersStubs*` and `SettledPastTest.aRefillWaits*`.
