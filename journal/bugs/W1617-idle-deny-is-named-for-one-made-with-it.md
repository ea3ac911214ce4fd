# W1617: an idle deny is named for one that was made with it

**Found by** a model testing the fixes of answers. **Open.** 183c517 has it too.

**How it shows.** With counts alone, a host is denied from the start, is let in, and gets traffic. Then it is denied on another switch, at the same instant as a host that nobody sends to.
The complete answer names only the idle line. Without the first deny it names both.

**Cause.** Two rules each clear the host by its silence under the first deny:

- `Suspects` keeps a silence through a time in which the headers were delivered, and so gives the shared counter's drops to the other deny.
- Where the counts leave a class's use open, `HeaderUse` calls it unused if its routine entries dropped nothing. It does so also for an outage in which no routine entry has a part.

**Tried.** To end a silence once no entry takes its headers, and to apply the second rule only if a routine entry began each outage. The first alone changed nothing in the answer. With both, the script's answer names both lines.
That was run on this one history only, and not kept: both rules decide which denies are harmless in every answer.

**Test.** `checks/known-bugs/W1617-idle-deny-is-named-for-one-made-with-it.py`, which is expected to fail.
