# W743: a source whose only port was down was "all delivered"

**Found by** a model testing answers and lists.

**How it showed.** `why` was a complete `no_fault`, and `trace` delivered everything through the dead port.

**Cause.** If no switch of the source was up, `Tracer` started at all of them, and ended the packets only at dead ones.

**Fix.** A start that is not up ends its packets, and cites every failure that keeps the rack out. `SourcePorts` wants all the rack's outlets on a switch down, and passes over an outlet to the outside. The old test took any one outlet, which would now have made false outages.

**Test.** `UnpluggedSourceTest`.

**Cost.** None. If a rack's addresses are divided among several outlets, the failure of one shows only in a question about its addresses, and on the way back.

**What failed.** At first no cause was found. A replay is skipped unless it alters a table that the branch looked at, and the ports were not among those.
