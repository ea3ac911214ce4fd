# C52: `impact` gave no list in a small fabric that denies by default

**Found by** a model checking the promises.

**How it showed.** With 50 racks that deny each other, `impact` of one line failed after 60 s, and said that no node had answered.

**Cause.** Each of 2,400 losing pairs took a search for causes. A list had limits on work but none on time, so the request's own came first.

**Fix.** A list stops after two thirds of the request's time, and is then `too_large`. Pairs whose loss is the same all through the window are searched last.

They cannot be skipped: a line that an older deny hides is still one of that pair's causes.

**Tests.** `LossSearchTest.aListThatRunsOutOfTimeHasThePairsWhoseLossIsNew`. It uses the new limit, so only the finder's script could fail before the fix.

**Cost.** Those pairs are traced twice. In such a fabric the list may still be incomplete, and how far it gets depends on the machine.
