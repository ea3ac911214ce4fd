# Knowing that packets arrive on real switches

## Problem

Of 25 faults rebuilt on FRR and Open vSwitch, 14 got a complete `no_fault` from 0.1.0 while pings died: ARP flows, a wrong
Ethernet address, RSTP, protected ports, a firewall, a policy rule, an MTU. The adapters recorded the IP tables rightly. The
tables were not the whole data plane, and the answer did not say so.

## Options

| Option | Outcome |
|---|---|
| Model each mechanism | Tried for one: a flow that dropped ARP made its switch unmodelled. Four of the 25 cases stop address resolution in ways that it missed. It stays, since it catches a drop for a host that no probe uses |
| Read more sources: OVSDB, netlink, nftables | Rejected on paper. Each needs an agent on the switch, and the list has no end |
| Never answer `no_fault` | Honest, and useless on a healthy fabric |
| sFlow | Samples cannot show that nothing arrived. Open vSwitch also gives the same discard reason, 256, to a packet that it drops and to one that it hashes for a select group |
| Probes, as ordinary counts | Kept. A switch says that it has unseen parts, and only traffic that arrived makes up for them |

## Choices

- **One way, not echoed.** An echo blames a pair for its way back. The price is two devices for each count, so each must be
  able to say "I was not listening": the mark follows the receiving loop, and a socket that may have overflowed starts a new incarnation.
- **Addresses, not only ports.** The first plan was one address and many source ports. Linux hashes only addresses by default, and Open
  vSwitch's symmetric hash leaves UDP ports out. One address would test one spine and report the pair healthy. So the inventory asks for four.
- **One address never sends.** At first all did, and an ARP guard that silenced a whole rack got a complete `no_fault`. The other rack's probe kept asking
  for this one's addresses, and each request taught this host the way back, so its probes arrived while no ping did.
- **Never fragmented.** With Linux's default, a host that learns a smaller path MTU fragments, and the probes would arrive where `ping -M do` does not.
- **A failed send is a lost probe.** No route and no neighbour are faults that the rack's other hosts have too.

## What it does not solve

A fault that spares UDP to the probes' own addresses: see [what probes speak for](selective-faults.md). For that reason probes make up only for what is unseen, and never for an entry that is
seen and not understood: a flow that drops ICMP covers the probes' addresses and lets them all through.

# Not harming the router

With the adapter paused during 25,000 route changes, zebra went on advertising a dead rack. `dplane_fpm_nl` hands a change back
to zebra only once it fits the socket's buffer. The adapter also left the socket unread while it waited for the recorders.

| Option | Outcome |
|---|---|
| A thread that drains into a bounded backlog | Kept. It covers everything but a stopped process or host |
| `net.ipv4.tcp_retries2` on the router | Covers a dead host only. A paused process's kernel answers every window probe, so TCP never gives up |
| FRR's own timer | 15 s, and only from 10.0 |
| A relay on the router with `TCP_USER_TIMEOUT` | Kept. With 60,000 routes and a listener that reads nothing, the whole test takes 6 s. Without that one option zebra was still stuck after 60 s |

A plain reader thread would have broken the marks. After a pause, the consumer can wake first, see an empty queue and vouch for changes that are still in
the kernel. So `Drain` reads without blocking, under the lock, and the consumer asks the socket itself.

## What counts as sent and lost

As of f3c83a8.

| | Default | To change it |
|---|---|---|
| Destination port | 7784, from 64 source ports. The last address only receives, so that others must find it by ARP | `port=N` |
| Sizes | 24 bytes of data, half and all of the interface's current MTU, never fragmented. A path MTU that the host has learned is ignored | `--mtu`, if the fabric carries less than the host's interface |

No probe is answered, so a loss belongs to one direction. One that is still on its way half a second after the end of its second is lost, as is one that
the host refuses to send. One that finds its socket's buffer full is not counted. A copy counts once. A probe that is stopped or stalled is lagging, and one whose sockets may have
overflowed leaves a gap, so neither is taken for loss, nor for delivery. Probes from a rack that the receiver does not know yet are counted.
