# The repros and cases of real networks, run again

A model ran these on FRR 8.4.4, Open vSwitch 3.1 and git 2.56, once each, on a very busy machine, while the fixes of N33 to N47 were being made. So they did not all meet the same commit.

## Why some repros do not set up

| Repros | They wait for | Why that does not come | Run with |
|---|---|---|---|
| Most of those on FRR and Open vSwitch | `no_fault` on a healthy fabric without probes | N03: tables alone do not prove delivery. The answer is `unknown`, with no loss, and reads "Unproven: the tables deliver" | That one check also taking `unknown` with no loss |
| N30 | A complete `no_fault` with a prefix that has no probe | That is the bug itself | That wait left out |
| N07, reordering | A line that is the one word `sentinel` | N02: a lone unknown word may be a password | `--no-secrets-in` |

An incomplete `no_fault` would let the first kind set up. It was not chosen: 0.1.0 promised that `no_fault` is always complete, so a script that reads only the verdict would
again be told "no fault" while every ping dies. A script that only waits for a healthy fabric should run probes, or wait for `loss` to be null.

The repros of N13 and of N16's controller had also stopped at masked words, and that of N07's second copy had failed. Those were faults of the product, and all three now pass unchanged.

## The repros

None that was run showed its bug.

| Outcome | Repros |
|---|---|
| The right cause, complete | N04 (reconnect), N05 (both), N06 (both), N10 (both), N17 (discard, standby), N18, N19 (`LOCAL`), N21, N46, W31 |
| The right cause, incomplete | N04 (adapter down), N11 (weights), N16 (controller) |
| A complete `no_fault`, rightly | N23, N27 |
| Incomplete | N11 (source, renumbered), N12 (BFD), N16 (held up, group), N17 (old removal), N19 (VRF, uplink), N20, N22, N24 to N26, N28 to N30, N39, N41, N44, N45, N47 (not its `--group`) |
| Recorded, masked or refused as expected | N02, N07 (all eight), N08 (both), N12 (repair), N13, N15 (both), N31 |

## The 25 cases

They ran in `RealCasesTest`, with probes, and no answer was complete and wrong.

| Last answer | Cases |
|---|---|
| The right cause, complete | 01, 02, 24, and case 47 |
| A complete `no_fault`, rightly, since the probes began | 25 |
| Observed loss, complete, `unexplained` | 09 to 13, 15 to 17, 19 to 23 |
| Incomplete | 03 to 08, 14, 18 |

One run of all of them met the tests' limit of ten minutes at case 12, so the rest ran apart. The rows about FRR's socket, the BMP line, prepends, evictions, sFlow and port names were not made again by hand. The adapters' own tests passed.

## Run again after N51 to N56

A model ran all of them again, once each. The 25 cases gave the same last answers as above. Of the 39 repros of N02 to N21, 37 passed, those on real switches with a set-up that waits for the tables to deliver.
Two did not set up: N07's reordering, as above, and N07's reftable, for want of git 2.45.

An unnumbered uplink was also flapped on FRR while no adapter ran, until the kernel's group lacked it. A discard on either spine then got no complete answer that was wrong.
