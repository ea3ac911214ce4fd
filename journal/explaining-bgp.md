# Giving a real router's routes their causes

## Problem

FPM says that a route went, and BMP that it was received but not accepted. Neither says why, and an
outbound filter or a removed `network` line shows in neither. Diagnosis must name the line all the same,
with no knowledge of BGP, and must not blame a line for something that we do not understand.

## Options

| Option | Outcome |
|---|---|
| Cite the line that changed nearest in time | Rejected on paper. Decoys share its commit, and a deploy can come minutes later |
| Evaluate policy in Java, and cite without declaring rules | Rejected on paper. Replay from citations cannot make a route that never existed, and confirms nothing |
| Declared rules, recursive over AS paths | Rejected on paper. "No shorter path" is a negation, so a recursion must list every simple path |
| The same, over hop counts only | Rejected on paper. Without the AS-loop check it expects routes through a second spine that BGP refuses |
| Declared rules, unrolled to six hops | Kept. Each level is its own stratum, and the engine supplies the triggers |

The rules' `route` and `member` are never recorded as such. They are kept until FPM reports the same entry,
which then cites them. Where the routers disagree, the adapter records a base tuple with no source that the
rules read, such as `bgp_route_missing`. Replay finds that tuple guilty, and the existing rule for unrecorded
origins makes the answer incomplete. For this to be safe the rules must err toward passing a route.

## What failed

- **The first question took 21 s of CPU**, on six routers. A replayed query that had to wait for a read was
  tried again by every way that led to it, and six levels have exponentially many. Trying it once a round
  gave 0.12 s, with the same 2,580 reads.
- **Too many true causes.** Removing the route-map's `match` line also ends the loss, and so does removing
  any session on the way to a faulty spine. Hence `plumbing`, which a line says of itself. We rejected
  recording such lines as inventory, which loses their file and line, and a general rule for old lines,
  which would drop the simulator's pinned routes.
- **Plumbing, first version: never named if a later change is a cause.** Random edits on real routers showed
  a link failure named alone, and the earlier change that had closed the other spine left out. Now a line is
  dropped only if undoing it opens the same paths as undoing the later cause.
- **A blackhole added to a kernel was blamed on `router bgp`.** The route and its lost member were two
  unexplained records, so no single undo restored it, and only plumbing did. A group now stays while an
  unexplained route displaces it, and plumbing that only steers must have begun the loss.
- **A leak was not blamed on the filter's removal** when the deploy came a minute after the commit, since
  a removal had to lie within a second of the loss. Now it may also be the trigger of a route that did.
- **Our tables disagreed with the kernel's** in 6 of 10 faults, after a link had flapped. We suspected the
  decoder. `show ip route` had both next hops and `ip nexthop` had one: FRR 8.4.4 reuses a group from which
  the kernel has removed a member. The lab turns groups off. FPM cannot show this.
- **Post-policy BMP withdrew accepted routes** on unnumbered sessions. So the table counts as evidence too.
- **64 leaves were `too_large`.** We guessed join order, and then the trials of old plumbing, and neither
  helped. Counting reads by relation showed that 14,200 of 23,900, at 32 leaves, paired each spine's subnets
  with each leaf. One rule now compares subnets as text, and 128 leaves are answered.

### Review of turning groups off, by a model that wrote neither the lab nor the adapter

From the text and the lab's config; the disagreement was not reproduced. It hides no fault in the decoder, since zebra's own table disagreed with the kernel's.
It does hide a weakness of the product. Groups are on by default, and unnumbered sessions need them. There an answer after a flap can be complete and
rest on a next hop that the kernel lacks, and only the docs warn of it. `RealFrrTest` no longer meets that: it has groups only with `-Dfrr.unnumbered`,
which skips link failures. FPM does show that groups are in use, so a group that outlives a flap could be marked as not known.

## Waiting

A table change can arrive before the commit or the link's other end that explains it. Recorded at once
with no cause, a withdrawal would look like a repair, and turn a transient into a fault. So a prefix whose
changes are not all explained waits for 0.5 s of quiet. A new session took 1.1 s to send its routes, which
is longer. A route that is merely late therefore cites the change that it was late for, and not the end of
the difference, or a question after a repair would find only the difference.

## Random edits

A throwaway driver made up to six random edits of 15 kinds on the real routers, until the kernels' routes lost
packets. It then undid each named cause on the routers, alone, and looked at the kernels again. That shows that
a named cause is real, not that none is left out. Of 148 incidents:

| Outcome | Count |
|---|--:|
| No loss in the kernels, and none open in the answer | 28 |
| Each named cause ended the loss (67 single, 47 joint) | 114 |
| Incomplete: a session outlived the removal of its address | 2 |
| Also named a line that an earlier incident had restored or removed, which the driver could not undo | 3 |
| Undoing a `shutdown` did not help, because the link had failed while it was shut | 1 |

The last is wrong, and neither feed can show it. Interface state from netlink or SNMP would not either, while the
port is shut.
