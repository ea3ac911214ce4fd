# C955: FPM is still accepted, and can stall or crash a router

**Found by** a model fixing [C685](C685-adapter-restart-crashes-zebra.md), as what that left.

**How it shows.** A router that is set up with FPM, against the manual, stalls while the adapter is paused. An EVPN leaf on FRR 8.4.4 crashes at each connection. `lab frr` and the tests on real routers ran that set-up, and not the documented one.

**Cause.** Both faults are zebra's.

**Fixed in part.** The lab, `RealFrrTest`, `RealFlapTest` and `RealCasesTest` run the manual's script, and give no router an FPM address. FRR 10 was not installed, so `Frr10Test.listingsAloneGiveTheSameAnswer` replays its recording without FPM:
all 8 steps give the same causes and completeness.

**What failed.** `RealCasesTest` first started the scripts with the daemons, seconds before any router had its file. Case 25 then failed 4 times of 4, and case 08 once ([C1105](C1105-routers-recorded-before-they-are-configured.md)).
Each script now starts with its router's file, which is when FPM began. Case 25 then passed 3 of 3.

**Why FPM is not refused.** None of these was built:

| Option | Why not |
|---|---|
| Hang up on an FPM frame | zebra crashes on connecting, before it has sent what could be refused. One that survives connects again and again |
| Close port 2620, and move the listings | This does come before the harm, unless the router has the last release's relay: zebra connects to that, and is hung up on for ever. It ends the recording of every router that was set up as that release says, safe ones too, and of any with over 100,000 routes |
| Accept FPM only with an option | The same for all who lack the option, and no fix for the others |

Most earlier bugs' scripts for FRR also feed the adapter by FPM alone, and could no longer run. A safe set-up is documented, and the adapter logs a warning at each FPM connection.

**Test.** `checks/known-bugs/C955-fpm-crashes-zebra-on-evpn-leaves.sh` still fails.

**Cost.** In the labs too, a router whose script is held up for 3 s now has a gap.

**Measured since.** zebra 8.4.4 with 100,000 routes, against a stand-in for the adapter. A static route was added 12 s after `fpm address`, and looked at 10 s later.

| Port 2620 | Connections | The route |
|---|--:|---|
| Hangs up at the first byte | 7 | Installed |
| The same, but paused | 1, made by the kernel | Still queued, with 3.6 MB unsent |
| Closed | 0 | Installed |

So hanging up does not end the stall, and repeats the connection at which an EVPN leaf crashes. Only closing the port ends both, and that was again not done: 1c5b57d's manual puts a relay before it, which would accept
zebra and hang up for ever, and every router that runs the safe script would go unrecorded until it is given another port. It needs a release in which the listings have both ports.
