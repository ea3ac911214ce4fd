# W6607: a switch that only the replies pass was 70 s behind, and went unnamed

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** "No fault" was complete, though that switch might have been dropping every reply.

**Cause.** The way back took over a switch's lacks only at moments when its tables showed a loss.

**Fix.** The answer waits for whatever is behind on the way back, unless the way there shows that it is about to die. Without that exception, 15 answers about dying switches were needlessly incomplete.

**Test.** `WayBackTest.noFaultSaysThatRepliesArriveAndSoNeedsItToo`, which had held the opposite.
