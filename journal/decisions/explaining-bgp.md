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

## The exact rules

As of f3c83a8.

Only the one nearest to the top counts, so `old/ROUTER.conf` and `ROUTER/old.conf` are plain text. Of two that are as near, neither counts, and the log says so.
Without either, all of `ROUTER/*.conf` count. Where two state one thing, the last by name decides, and an edit that it overrules is recorded as plain text.

Any other match is taken to let the route pass. Where the routers then disagree with the rules, the adapter records the
difference nearest to the route's origin. Its origin is unrecorded, so an answer that it is guilty of names it, blames
no line, and is incomplete.
A `no` line takes back the earlier lines that it names, and a prefix-list's entry by its number or else by what it says. Words that the rules skip, such as a `network`'s route-map or a static route's interface, are recorded in the field `unmodelled`.
An answer is also incomplete if the removal of such a line, of a permit with another match or a `set`, or of a redistribution through one, is a joint cause and not the last by over 3 s: it may never have carried the route.

Neither feed reports carrier, so a failed link is `inferred`, and never confirmed. No line may shut either end. A numbered link has failed when its subnet leaves
both tables and its session ends within 2 s; an unnumbered one, from when both ends drop the session for want of the interface until either hears from the other. An interface that a line shuts while the far end
keeps its carrier is a `port_down`. A link that is shut, or is unnumbered and has no session, could fail without a sign: an answer whose undoing sends packets over it is incomplete.

Linux goes on using a route whose port has no carrier, unless `ignore_routes_with_linkdown` is set. If it hides another, it is recorded as a discard with the protocol `linkdown`.
A route to a next hop outside the inventory, such as a server, is unmodelled. So are a route by source, a static route by way of an address that
its owner's file no longer has, and a subnet on another port inside a rack's. A
route to the network that holds the router's `address=`, such as a default route for management, counts as no route.

A prefix-list's entry without a `seq` is recorded with one of the adapter's own.
Sessions, addresses, options, permits and the lines that bind a policy are [plumbing](../../docs/causes.md): a filter's
`match` line is not named beside the deny that was added to its list.

### What it cannot know

- **The kernel,** beyond that. No feed has ACLs or `ip rule`s. If another table routes a rack's prefix, or
  pbrd has made a table, answers that meet those routes are incomplete. A wider route in any other table is taken for management's, and only listed.
  [Probes](../../docs/traffic.md#probes) show the loss that any of this causes, and [`adapter kernel`](../../docs/adapters.md#the-kernel) what could spare them.
- **Causes outside the table above:** communities, AS-path filters, a loop that `local-as` makes, local preference, prepending, aggregates,
  `default-originate`, iBGP, OSPF, passwords, and link addresses that are set outside FRR. Those routes are traced, with
  unrecorded origins, and the answer lists such lines that changed before the loss. A next hop that no known address places, as with IPv6 BGP, makes the answer incomplete.
- **That a link failed,** if it is unnumbered and only one end lost its carrier (`bgp_route_missing`), or with `no bgp fast-external-failover` (`route_missing`).
- **Whether a rack's own cable works** while a line has its interface shut.
- **Exact times.** A record has the time at which it was heard. A change that nothing explains is recorded 0.5 to
  2 s later, with that time, and the router lags meanwhile. One that is undone by then leaves only a caveat. Nor is the order known in which one change reached the routers, so a brief loss
  between them is a [transient](../../docs/diagnosis.md#transients) unless probes were lost.
- **Whether a silent router is dead.** It is marked complete only as far as it has answered TCP's keep-alives, one a second, and then lags. An adapter that
  does not run on Linux cannot see those, so it keeps a quiet feed 5 s behind.
- **Anything while a feed or the adapter was down,** or a message waited over 2 s to be read. That is a gap. The router is restated
  when its table has arrived and the feed pauses for 0.3 s, or 1.5 s after 2,000 messages. A line that was removed in the gap is
  [named without an author](../../docs/causes.md#restarts), in an incomplete answer.

### Listings

It sends the kernel's routes at each change and once a second, with the router's uptime. A change is dated by when its listing was made, about 0.1 s late, and one that is undone before that is not seen.
The router lags by up to 1.5 s. A pause of 3 s is a gap, and so is a change that waits that long, or any listing that waits 10 s: the link must carry about 60 bytes a second for each route. A listing may have 100,000 routes, and needs `net.ipv4.nexthop_compat_mode=1`, which is the default.

Linux can leave untouched IPv6 routes out of a listing while others change. So an IPv6 route counts as removed only if no listing of the next 0.25 s has it, and a shorter absence is not seen.
