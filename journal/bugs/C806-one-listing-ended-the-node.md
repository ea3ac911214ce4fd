# C806: one listing of large tuples ended the node

**Found by** a model testing shedding. `GET /v1/tuples` for 225 tuples of 200 kB ended each 512 MiB node that was asked.

**Cause.** Only routes marked `heavy()` wrote their replies in pieces. Others built one string, which a single dash made two bytes a character, and copied it. What the request had read was counted at one byte a character too.

**The fix.** Every JSON reply to a GET of `Routes` goes through `LargeReply`, under `WorkingMemory`. Texts are charged at their real size.

**Test.** `RepliesTest.aListingThatWouldNotFitTwiceDoesNotEndTheNode`.

**Cost.** A read of texts beyond Latin-1 is `too_large` at half the length that it was.
