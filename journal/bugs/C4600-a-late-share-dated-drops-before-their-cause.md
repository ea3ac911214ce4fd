# C4600: a late simulator host dated drops before their cause

**Found by** a run on six hosts that fell 60 s behind. Ten answers about one pair were graded wrong, and its counts had drops in a second before the deny was recorded ([the run](../runs/where-the-time-goes.md)).

A train is counted for the second in which its source sent it. On another host it meets the tables that it finds on arrival. A host whose senders were late still applied its changes on time,
so a train of second 65 could be dropped by a filter of second 68. No real packet lives that long. The recorders were told of a loss that nothing explained, and answered truly by it.

**Fix.** The shares already learn when no train of a second is under way anywhere. Now no share changes a table, and share 0 takes no step, while a second that ended 0.3 s ago is still open.
That is the time that the counts' contract gives a real packet. A late host so makes steps late, which the report says, and cannot make records false. The judge is unchanged.

A process that is frozen in the middle of a bunch of changes still finishes that bunch when it wakes.

**Not chosen.** Looking a train up in the tables as they were needs every switch's history. Counting it for the second of its arrival would show its source's second as a silent loss. Each host holding its own tables
would miss a train that a late host hands to a punctual one.

**Test.** `LateShareTest` stops one share's senders from the start until a second after a deny is due there.
