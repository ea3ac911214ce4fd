# W114: a new deny was dated from the default deny

**Found by** a model testing the fixes to allow-lists. [W101](W101-harmless-port-deny-takes-the-blame.md)'s first fix brought it in.

**How it showed.** A default deny dropped 300 packets a second, and a new line 200 more. Both were named, from the first day.

**Cause.** The new line had to double its switch's drops to be a spell of its own.

**Fix.** It is enough that the dropped share rose by four standard errors, going by its own spread from one interval to the next.

**Tests.** `AllowListTest.soIsOneThatAddsFewerThanADefaultDenyDrops`, seen to fail without the fix.

**Cost.** The share given for such a spell is still that of all the switch's denied packets. Drops that drift upward can make a harmless line look like their cause.
