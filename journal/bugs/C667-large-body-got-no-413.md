# C667: a body over 16 MiB got a broken connection, not 413

**Found by** a model testing the clients, with the manual's own Python: 5 of 5 posts of 17 MiB.

**Cause.** The HTTP library hangs up at its limit, and a client that sends everything before it reads never sees the reply.

**The fix.** `BodyCharge` has the limit, and reads a refused body to its end without keeping it. A node that is starting or catching up does the same before its 503.

**Test.** `RepliesTest.aWrongRequestIsToldWhyInJson`.

**Cost.** A credential that may post can have a node read and drop a body for the request's 60 s.
