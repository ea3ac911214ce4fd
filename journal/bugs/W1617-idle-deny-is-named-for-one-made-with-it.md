# W1617: an idle deny is named for one that was made with it

**Found by** a model testing the fixes of answers. 183c517 has it too.

**How it shows.** With counts alone, a host is denied from the start, is let in, and gets traffic. Then it is denied on another switch, at the same instant as a host that nobody sends to.
The complete answer names only the idle line. Without the first deny it names both.

**Cause.** Two rules each clear the host by its silence under the first deny:

- `Suspects` keeps a silence through a time in which the headers were delivered, and so gives the shared counter's drops to the other deny.
- Where the counts leave a class's use open, `HeaderUse` calls it unused if its routine entries dropped nothing. It does so also for an outage in which no routine entry has a part.

**Fix.** A silence ends once no entry takes its headers. [W1560](W1560-idle-deny-halves-a-share.md)'s fix had meanwhile ended the second rule's part.

**Test.** `IdleDenyBesideFaultsTest.aHostsSilenceEndsWhenItIsLetIn` failed before. The finder's script names both lines. No tester has seen this fix.

**Cost.** With counts alone, an idle deny that is lifted and put back beside one in use is no longer cleared by its earlier silence.

**What failed.** Before W1560's fix, the same change alone altered nothing in the answer.
