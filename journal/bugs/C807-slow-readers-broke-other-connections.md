# C807: slow readers used up direct memory, and other connections broke

**Found by** a model testing shedding. Sixty clients each took a 20 MB listing slowly. None was refused, replies were cut, and another credential's write lost its connection.

**Cause.** A listing went to TLS in one piece, and a reply was charged to nothing once it was built.

**The fix.** Pieces go out as the reader takes them, and `UnsentReplies` charges each until the request is over. A reply is refused as busy while its credential's others take a sixteenth of the heap, or all others a quarter.
One of up to 64 KiB never is, so `status` and most answers go on.

**Test.** `RepliesTest.repliesThatAreNotReadCountUntilTheirReadersLeave`.

**Cost.** A credential with large replies under way can get 503 for another.
