# C955: FPM was still accepted, and could stall or crash a router

**Found by** a model fixing [C685](C685-adapter-restart-crashes-zebra.md), as what that left.

**How it shows.** A router that is set up with FPM, against the manual, stalls while the adapter is paused. An EVPN leaf on FRR 8.4.4 crashes at each connection. `lab frr` and the tests on real routers ran that set-up, and not the documented one.

**Cause.** Both faults are zebra's.

**The first step.** The lab, `RealFrrTest`, `RealFlapTest` and `RealCasesTest` run the manual's script, and give no router an FPM address. FRR 10 was not installed, so `Frr10Test.listingsAloneGiveTheSameAnswer` replays its recording without FPM:
all 8 steps give the same causes and completeness.

**What failed.** `RealCasesTest` first started the scripts with the daemons, seconds before any router had its file. Case 25 then failed 4 times of 4, and case 08 once ([C1105](C1105-routers-recorded-before-they-are-configured.md)).
Each script now starts with its router's file, which is when FPM began. Case 25 then passed 3 of 3.

**Why FPM was not refused then.**

| Option | Why not |
|---|---|
| Hang up on an FPM frame | zebra crashes on connecting, before it has sent what could be refused. One that survives connects again and again |
| Close port 2620, and move the listings | This does come before the harm, unless the router has the last release's relay: zebra connects to that, and is hung up on for ever. It ends the recording of every router that was set up as that release says, safe ones too, and of any with over 100,000 routes |
| Accept FPM only with an option | The same for all who lack the option, and no fix for the others |

Most earlier bugs' scripts for FRR also feed the adapter by FPM alone, and could no longer run. A safe set-up is documented, and the adapter logs a warning at each FPM connection.

**Cost.** In the labs too, a router whose script is held up for 3 s now has a gap.

**Measured since.** zebra 8.4.4 with 100,000 routes, against a stand-in for the adapter. A static route was added 12 s after `fpm address`, and looked at 10 s later.

| Port 2620 | Connections | The route |
|---|--:|---|
| Hangs up at the first byte | 7 | Installed |
| The same, but paused | 1, made by the kernel | Still queued, with 3.6 MB unsent |
| Closed | 0 | Installed |

So hanging up does not end the stall, and repeats the connection at which an EVPN leaf crashes. Only closing the port ends both, and that was again not done: 1c5b57d's manual puts a relay before it, which would accept
zebra and hang up for ever, and every router that runs the safe script would go unrecorded until it is given another port. It needs a release in which the listings have both ports.

## The fix

FPM is not read. Listings go to port 2621, and the adapter refuses to listen on 2620. A crashed router is worse than an upgrade step, and a router that is not recorded only makes answers incomplete.
`AdapterCommandsTest` checks that the port is closed.

All that only served FPM is deleted: its frames, the numbered next hops and groups, the table of which release omits which removal, the guess at VRFs in namespaces, and BMP's description of the release.
A listing that ends as those beside FPM did is refused with a message. Diagnosis still reads `uneven` with `unchecked`, which stored records have.

**What that showed.** `PaperFabric`, behind most of the adapter's tests, still fed FPM frames, so those tests ran code that no router could reach. It now sends listings. The first port sent one only at a change, and 23 of
`BeyondTheRulesTest`'s 28 cases failed: records wait for the next listing, and real routers send one a second. With a listing whenever time passes, all pass with their assertions unchanged.
The recording of FRR 10.3 lost its FPM lines, and its listings got today's ending.

**Tests that went with it.** `NextHopGroupsTest`, the fuzz target `fpm`, `Frr10Test`'s cases without listings, one case each of `FeedsTest` and `StuckAdapterTest`, and two of `BeyondTheRulesTest` (a VRF reported as the main table, and an unchecked group).

**Older scripts.** 26 scripts, kept outside the project, start their routers with FPM. `checks/port-to-listings FROM TO` copies a folder of them, and in each copy takes out the module and the `fpm address`, and starts
the manual's script on each router. It touches no fault and no judge.

**Cost.** A table of over 100,000 routes is not recorded.
