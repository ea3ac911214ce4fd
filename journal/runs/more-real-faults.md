# A further round of faults on FRR and Open vSwitch

A model made these faults at commit 24b161f, on FRR 8.4 and Open vSwitch 3.1, with the adapters, probes and `adapter kernel` as separate processes
and one recorder. Each fabric had two leaves and two spines. The truth is what 16 pings from rack 11 to rack 22 did, and the judgements are model-labelled.
Each fault was made once, and asked about some 6 s later and again 4 s after its repair. Each cause of a wrong answer was shown at least twice, and has a script with a control.

*Right* is a complete answer that names the guilty line or link, or that reports the loss as `unexplained` where no table shows it.
*Incomplete* says that it is not sure. The faults marked † were chosen after reading the code, to find a wrong answer, so the totals are no estimate of accuracy.

| Fabric | Faults | Right | Incomplete | Complete and wrong |
|---|--:|--:|--:|--:|
| FRR | 27 | 11 | 8 | 8 |
| Open vSwitch | 22 | 10 | 8 | 4 |

The wrong answers have each had a fix since, under the id that the tables give. Testing those fixes found N46, N47 and N48. The 49 were not made again as a whole.

## FRR

| Fault | Pings lost | Answer | Result |
|---|--:|---|---|
| `deny any` is put first in a prefix-list | 16 | That line | Right |
| A new permit reuses a `seq`, and replaces the old one | 16 | That line | Right |
| `bgp shutdown` on a leaf | 16 | That line | Right |
| `no neighbor UP activate` | 16 | That line | Right |
| A `reject` route for half of the rack | 8 | That line, for half | Right |
| One spine is drained, and the session to the other is shut | 16 | Both lines; incomplete just after the repair | Right |
| A leaf anchors and announces half of another's rack | 8 | The discard, for half; incomplete just after the repair | Right |
| A `network` line gets the wrong mask | 16 | The removed line | Right |
| `bgp ebgp-requires-policy` with no outbound policy | 16 | That line | Right |
| ARP is turned off on the rack's port | 16 | Observed loss, `unexplained` | Right |
| A `prohibit` rule for a /27 with a probe in it | 2 | Observed loss, `unexplained`. It was still called open 4 s after the repair | Right |
| A `table-map` permits only another rack | 16 | `route_missing` | Incomplete |
| A static route points at an interface, with no next hop | 16 | Observed loss, unmodelled | Incomplete |
| `distance bgp` is raised above a floating discard | 16 | The discard, origin unrecorded | Incomplete |
| A second `match` is added to a permit | 16 | `bgp_route_missing` | Incomplete |
| A blackholing next hop is set for all routes | 16 | `bgp_route_missing` | Incomplete |
| `ttl-security` on one end | 16 | `bgp_route_missing` | Incomplete |
| Both ends are `passive`, and the sessions are cleared | 16 | `bgp_route_missing` | Incomplete |
| The spines' loopbacks take servers' addresses | 1 | Unmodelled, on both spines | Incomplete |
| Hosts go to jumbo frames, and the uplinks are forgotten † | 16 large | `no_fault` | Wrong (N35) |
| Hosts lower their MTU, which is harmless † | 0 | A third lost | Wrong (N35) |
| Links have too small an MTU, and are mended † | 0 afterwards | Right while it lasts; then the loss goes on | Wrong (N36) |
| The gateway also has its old /25 † | 16 to one server | `no_fault` | Wrong (N37) |
| A server's port on the rack's bridge is shut † | 16 to one server | `no_fault` | Wrong (N38) |
| A firewall rule comes and goes before `adapter kernel` first runs † | 16 | Incomplete, and `no_fault` once it runs | Wrong (N39) |
| An input chain bans some IPv6 servers † | 16 to one server | `no_fault` | Wrong (N40) |
| A discard goes to both spines, and is removed in the same order † | 16 | Right while it lasts; then half, and one line | Wrong (W68) |

## Open vSwitch

| Fault | Pings lost | Answer | Result |
|---|--:|---|---|
| A filter names the rack's own subnet as the source | 16 | That line | Right |
| A route lacks `table=`, and points at the rack's port | 16 | That line | Right |
| A flow sets DSCP and lacks `goto_table` | 16 | That line | Right |
| Every bucket has the weight 0 | 16 | That line | Right |
| One bucket of two points back at the rack | 16, all hashed to it | That line, for half | Right |
| `no-forward` on the rack's port | 16 | `link_down` | Right |
| A default deny has a higher priority than its permit | 16 | The deny | Right |
| A stateless filter drops the replies | 16 | `no_fault` for the way there, and the deny's switch under `Way back` | Right |
| The whole rack gets a mistyped Ethernet address | 16 | Observed loss, `unexplained` | Right |
| A spine's ARP flows go, and some probes must ask again | 16 | Observed loss, `unexplained` | Right |
| A wildcard mask is written for a netmask | 8 | Observed loss, unmodelled | Incomplete |
| A drop lacks `ip`, and so matches everything | 16 | Observed loss, unmodelled | Incomplete |
| A drop of all TCP | 0, being ICMP | That line | Incomplete |
| A /26 is sent to a controller that is not there | 4 | Observed loss, unmodelled | Incomplete |
| `flow_limit` refuses half of a split route | 8 | The missing flow, origin unrecorded | Incomplete |
| A source translation has a typo | 2 | Unmodelled | Incomplete |
| A TTL is set to 1 before a `dec_ttl` | 16 | Observed loss, unmodelled | Incomplete |
| `NORMAL` is left above the pipeline, which is harmless here | 0 | Unmodelled | Incomplete |
| `no-flood` on the rack's port, while the probes know their neighbours † | 8 of 8 | `no_fault` | Wrong (N45) |
| An ARP guard on a spine that is drained of IP † | 16 to one server | `no_fault` | Wrong (N41) |
| Both spines send the rack back where it came from, and are mended in turn | 16 | Right while it lasts; then half, and one line | Wrong (W68) |
| A server's address is translated to a mistyped one in its rack † | 16 to one server | `no_fault` | Wrong (N44) |

Packets that are output to the port they came in by are called a `loop`, though Open vSwitch drops them.

## Left out

Four changes lost no ping, and got a complete `no_fault`: `on-match next` above a deny, a rack's port put into a bridge, a permit removed from a list
without numbers, and a multicast Ethernet source. One, a route-map on `ip protocol bgp`, ran while the fabric was still broken by the fault before.

With the FRR adapter paused for 3 s, or the recorder for 4 s, a new deny or discard was still named. A discard that came and went in a pause of the adapter
left the answer incomplete. A pause of the receiving probe invented no loss.
