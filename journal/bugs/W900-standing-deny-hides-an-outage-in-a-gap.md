# W900: a standing deny hides an outage that lies in a switch's gap

Found by a model testing late spools. `why` was a complete `never_worked`, and named another line once the spool came.

**Cause.** An open fault needed only the window's last moment. But loss that never worked gives way to any outage in the window.

**Fix.** It needs the whole window, as `no_fault` does. **Test.** `UnheardSwitchesTest.aStandingDenyHidesNoOutageInAGap`.

**Cost.** `never_worked` is incomplete until `--since` is past a gap. `context.earlier` of other answers still lists only what is known.
