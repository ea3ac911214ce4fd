# What adapters cannot see (N69, N70, N71, N73, N85, N99, N100)

**The rule.** What could change forwarding is modelled, or makes the answer incomplete. What nothing can show is stated in the answer. The adapter says which is which in its records
(`unmodelled`, `doubted`, `assumed`), and diagnosis only passes that on.

| Id | It could be seen after all | How |
|---|---|---|
| N100 | Yes | When an unnumbered link goes down, FRR forgets the peer's address before it writes BMP's message, which then names 0.0.0.0. The adapter took the session to be up. The BGP identifier is still there. Such a message from both ends is a failed link |
| N85 | Yes | `port_down` now follows the port both ways between shut and suspected, and a loss is judged by the port's state at that moment. The earlier fix did only one way, which was N91 |
| N99 | Yes | Filters on a default qdisc are listed. `log`, a named counter and a trace are harmless with any of their known options, as is a dormant table |
| N73 | On the switch's own machine | The daemon traces a packet that misses. If it cannot, the miss is doubted |
| N69, N71 | Only a port that the inventory names | Otherwise the listing is byte for byte that of a healthy switch. `no_fault` states each as assumed |
| N70 | No | The chance is stated, and may be 1 in 1,000 at most |

## Second cases (N111)

A model that wrote none of it made ten further faults on FRR 10.3, seven of them on 8.4 too, and three on Open vSwitch. One answer was complete and wrong, and is now case 99: BFD ran at one end of a sound link, and later
a rack's port was shut. Both were named, since the probes that the second lost were taken as proof of the first. Lost probes now prove one end's guess only until another leak joins it.

## N73

| Option | Result |
|---|---|
| Doubt every miss on a bridge that offers the old versions | They all do by default, so every removed route would be incomplete without probes. It is now only the fallback |
| Listen for the packet-ins | By the source, only an old connection gets them, and being one causes them |
| Trace `goto_table` or `ct(table=253)` as a packet-out, to force a miss | Tried. The first gives no trace, and the second ends in "Recirculation conflict". `resubmit` misses without asking a controller |
| Trace three stray packets until one misses | Chosen |

`ovs-ofctl` itself speaks 1.0 by default, so the doubt comes and goes with many commands. It is dated from the first look that saw it to the last, and so ends before the command does.

## N69, N70 and N71

Making these incomplete would make every answer about a real fabric incomplete, for ever: no record could end the doubt. So `complete` means that the tables deliver, probes arrived, and nothing that was listed could tell
them from other packets. `context.assumed` gives the rest. Their old tests asked a listing to differ from an identical one, and now ask that the limit is recorded.

A model that wrote none of it found that a part of N69 can be seen: the inventory may name a rack's port. If that is missing or down while the rack is still routed on a bridge, it is now selective. The inventory
has one port for a prefix on a switch, so the other servers' ports stay assumed. One that is shut and on no bridge is listed, but so is every spare port.

N70's limit was 1 in 20 for each next hop, which on four paths is about 1 in 8 that some path has no probe. That is not complete. Any limit is a choice; this one is the strictest power of ten that the least set-up, four
addresses on two paths, meets (1 in 4,096). Four paths now need six addresses, eight need eight, and sixteen need eleven. These are computed.

## C67

`adapter frr` died once in 270 starts, in SLF4J's replay of early messages: Netty set logging up on an agent's thread while the main thread asked for a logger. An agent now has Netty do that before
it starts a thread, which also covers controllers that embed it. Doing it in `main` would have cost every `why` the start of Logback. `LoggingTest` checks the order, since the race is too rare to test.
