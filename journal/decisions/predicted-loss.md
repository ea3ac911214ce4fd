# When the tables lose packets and the switch does not

## Problem

A second set of twenty faults was written apart from the fixes, from the manual and the existing cases: twelve on FRR 8.4 and eight on Open vSwitch 3.1.
All truths were written down before any ran. They and the grades are model-labelled. Each ran once at 033cbc5, with probes and `adapter kernel`.
The aim was that none gets a complete, wrong answer. **One did.**

```sh
./mvnw -Dquick -pl cli -am test -Dtest=RealCasesTest -Dreal.cases='^(7[1-9]|8|90)'
```

| Right and complete | Loss seen, `unexplained` | Incomplete | Complete and wrong |
|--:|--:|--:|--:|
| 5 | 3 | 11 | 1 |

| Case | Fault | Pings lost of 16 | First answer |
|--:|---|--:|---|
| 71 | A route-map's name is mistyped | 16 | Right |
| 72 | `no-export` is set beside a harmless deny | 16 | Incomplete |
| 73 | bgpd dies after a harmless edit | 16 | Incomplete |
| 74 | The router's own firewall blocks BGP | 16 | Incomplete |
| 75 | The source rack is withdrawn, and a loose `rp_filter` drops it | 16 | `unexplained` |
| 76 | A link loses a third of its packets | 4 | `unexplained` |
| 77 | Two uplinks are swapped | 16 | Incomplete |
| 78 | A cloned subnet wins after a reset | 16 | Right |
| 79 | A gateway's mask is mistyped | 16 | Right |
| 80 | A pinned route, then the far link fails | 16 | Right, both |
| 81 | The uplinks masquerade | 16 | Incomplete |
| 82 | A match names an access-list for a prefix-list | 16 | Incomplete |
| 83 | A file is applied to the wrong bridge | 16 | Incomplete |
| 84 | `del-flows` without `--strict` | 16 | Incomplete |
| 85 | A reload stops at a typo | 16 | Incomplete |
| 86 | A meter is in the wrong unit | 15 | Incomplete |
| 87 | No fault: BFD is turned on at one end | 0 | **Wrong** |
| 88 | One spine is drained, and the other emptied | 16 | Right |
| 89 | A stateful filter never commits | 16 | Incomplete |
| 90 | A bridge is rebuilt with its ports swapped | 9 | `unexplained` |

Case 87 got a complete `link_down` and a loss of 50%, above the line "659 of 659 UDP probes arrived". Open vSwitch goes on
outputting to a port that BFD finds dead, and only a group that watches the port avoids it. Every earlier rule doubted *delivery* that the tables
predict. None doubted a predicted *loss*, even against the probes.

## Options

Only the last two were built.

| Option | Outcome |
|---|---|
| Take a port with carrier for up | A link that really dies behind a converter loses its cause, which 0.1.0 named |
| Call it `no_fault` if the probes arrive | They may all be hashed to other paths |
| Complete no fault until probes are lost | Every answer waits for a second of counts, and a short fault is never complete |
| Doubt a loss once the last 100 probes that could meet it have all arrived | Kept. It covers any wrong reading of a switch, but takes two seconds, and needs probes |
| Mark what only BFD, CFM or LACP reports as `inferred`, and ask for the far end's agreement or lost probes | Kept, for those two seconds and for fabrics with no probes |

A hundred is more than one turn of the probes' 64 source ports. It is the last hundred, so that a loss which was real is doubted once it stops unrecorded.

## Result

On a second run case 87 is incomplete, and says why. The other nineteen are as before. Case 91, written with the rule in hand, is its twin: the link really dies, and the answer must stay complete.
It first cut the link with nftables on the switches' host, which `adapter kernel` rightly listed as selective. It now cuts it outside.

## What it does not solve

- A real fault on a path that no probe is hashed to is now incomplete, as is, without probes, a rack's port that only BFD finds dead.
- Without probes, a monitor that fails at both ends of a sound link is still a complete `link_down`.
- Case 75 says that no recorded change accounts for the loss, and does not list the `network` line that broke the way back as it began.
- In 84 the flows that were deleted are named as entries "first seen" at some time, which does not say that they went.
