# L661: a longer round trip was taken for overload for good

**Found by** a model testing the agent and the clients.

**How it showed.** The way to idle recorders grew by 300 ms, and 9.2 of 15.1 million packets were shed in 70 s. Now none is.

**Cause.** The delay was measured from the quickest round ever. So it was between the nodes, where the death of the only near peer had the same effect, and for the pieces of a repair, which fell to 16 KiB.

**Fix.** All three use one `Baseline`, which rises when rounds and echoes have both been slower for 3 s. See [the decision](../decisions/baseline-that-ages.md).

**Test.** `LongerWayTest`, `PieceSizeTest`, and the recorder's `OverloadTest.aLongerWay*` and `norIsTheDeath*`.

**Cost.** Five empty frames a second on a busy link while changes are delayed, and the field `FrameReply.longer_way`.
