# W1506: an idle quarantine was the trigger and the date of a later link failure

**Found by** a model testing answers with random filters. 8d13d32 has it too.

**How it showed.** The spines denied a host that sent nothing. Twenty seconds later an uplink failed. The link was the only cause, but the deny was the trigger, and gave `began`.

**Cause.** An outage could be idle only if entries blocked all its paths at its end. One of the host's paths now ended at the dead link.

**Fix.** It is enough that they blocked them all at its beginning. The counts of every place must still show that it lost nothing.

**Test.** `IdleDenyBesideFaultsTest.anIdleDiscardNeitherDatesNorTriggersALaterLinkFailure` failed before. The finder's script passes.

**Cost.** None seen.
