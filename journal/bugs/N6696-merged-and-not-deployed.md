# N6696: `check` forgot a change that was merged and not deployed

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A discard waited for its deploy. The removal of the route that avoided it passed.

**Cause.** Only the checked change's own differences were laid over the routers' tables.

**Fix.** An open difference between files and routers, for a prefix that the change concerns, is exit 3.

**Test.** `CheckLimitsTest.aLineThatIsSavedAndNotDeployedIsInTheWay`.

**Cost.** A check is as of the time that it prints, which can be 2 s ago. It does not know of later merges.
