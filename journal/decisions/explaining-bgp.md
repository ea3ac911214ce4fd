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
  the kernel has removed a member. We first turned groups off in the lab, believing that FPM could not show this.
- **Post-policy BMP withdrew accepted routes** on unnumbered sessions. So the table counts as evidence too.
- **64 leaves were `too_large`.** We guessed join order, and then the trials of old plumbing, and neither
  helped. Counting reads by relation showed that 14,200 of 23,900, at 32 leaves, paired each spine's subnets
  with each leaf. One rule now compares subnets as text, and 128 leaves are answered.

## Groups after a flap

Groups are FRR's default, so turning them off only hid the fault. On 8.4.4, after two flaps of one uplink, a blackhole on that
spine was named as the cause while all 24 pings were answered. A dump of FPM beside `ip route`, over 20 flaps, numbered and not,
showed that FPM does tell: zebra sends the lost next hop again, and not the group.

| Option | Outcome |
|---|---|
| Mark any group that outlives a flap as unknown | Incomplete for good after an ordinary flap, and a flap of an unnumbered link does not show |
| Take a next hop that comes twice out of its groups | Kept. It gave the kernel's members after each of those flaps |
| At first contact, doubt every group | Every ECMP fabric would be incomplete |
| At first contact, doubt a group whose id is below that of a member's connected next hop | Kept. It caught the broken groups of numbered links. An unnumbered link keeps its ids when it loses carrier, so there it finds nothing |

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

The last was wrong. Neither feed can show that failure, and interface state from netlink or SNMP would not either. So such a
link is now `unseen`, and an undo that needs it makes the answer incomplete. We considered sparing a shutdown that began the loss,
since the link worked until then. But it can fail a minute later, and the answer would again be complete and wrong. The price is that
every answer that blames a shut fabric port, or a lost unnumbered session, is incomplete. A field of `link` costs no read, since the
trace has that tuple already.
