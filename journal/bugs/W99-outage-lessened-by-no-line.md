# W99: a total outage vanished if no line or deploy had lessened it

**Found by** a model following a tester's lead: that a hijack's total outage may be missing during its repair.

**How it showed.** A hijack was withdrawn from one of two switches by an update that cited nothing. The answer was half of the packets since the beginning, and the total outage was nowhere. So it was when a link came back and gave half of the packets a sound path.

**Cause.** Where the same entry went on losing the same headers, [W77](W77-outage-at-the-same-deny.md) ended an outage only at a line or a deploy.

**Fix.** Any fall of the share ends one, whatever was behind it.

**Test.** `SpellsTest.alsoIfNoLineIsBehindTheRepair` and `orIfALinkThatCameBackLessenedIt`.

**Cost.** A link that flaps beside a partial fault lists each time in which that fault lost more.
