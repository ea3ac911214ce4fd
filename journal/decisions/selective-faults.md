# What probes speak for

## Problem

A firewall's ban on 10.1.22.96/27 lost 2 of 16 pings and no probe, and got a complete `no_fault`
([case 59](../runs/new-real-faults.md)). The first response was to reword the headline. But the exit code and the JSON still said "complete", and
the manual's own list of limits was a recipe for more such faults: ICMP, one port, one neighbour entry.

The mistake was to take "probes arrived" for "packets arrive". That follows only if nothing on the way can tell the two apart.

## Options

Only the last was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| Probe more addresses, protocols and ports | A probe cannot receive at a tenant's address, and a rule can name one host and one port |
| Never call a probed `no_fault` complete | Honest, but a healthy fabric and a banned rack then get the same answer |
| Model nftables, policy rules and tc | Each is a language of its own, with sets, marks and connection state. A mistake there is a confirmed, wrong cause |
| List the kernel if the operator chooses to | Those who do not still get the wrong answer |
| Ask only whether something *could* tell packets from probes, and count an unlisted kernel as "could" | Kept |

[An earlier decision](probes.md) rejected reading more sources, since the list has no end. That holds for modelling them. It holds less for this question,
because whatever treats a whole rack alike, as an MTU, a blocked port or `ip_forward` does, is left to the probes. The price is a process on each switch.

## The rule

Probes vouch for a pair's other packets if both of these hold.

1. **The same ways.** Every way out of a switch that some packets take, a probe takes too. A way is the next hop, the group and the Ethernet destination.
   Requiring the same *entries* would be stricter, but no fabric with host routes would ever be healthy.
2. **No selective entry** on those switches: one that is not modelled and looks at more than the rack. `adapter kernel` lists Linux's. The OpenFlow adapter marks flows for some hosts' ARP, and dropped fragments.

Each kind of entry is judged by what is known to be harmless, so an unknown nftables statement, or a tool that fails, is selective.
A switch with a real firewall would then never be healthy, which is true to what is known. `--harmless` lets its operator say more.

A fault that is named and goes on stands beside old selective entries, or a firewall would spoil every answer. It does not stand beside a new one: a deliberate block of one port
could otherwise be the whole answer while a ban loses the pings.

## What was found on the way

Ten faults were written to spare the probes, as cases 36 to 42, 44 and 45 beside 59. Case 43 is their harmless twin, and must stay complete. They were written
with the rule in hand, so they show that it works, and not that it is enough. Their expectations are model-labelled.

- **The kernel is not the only place.** A flow that gives a part of a rack a wrong Ethernet address is fully "modelled", and so is a route to a neighbour's former address. They led to the first half of the rule, and to next hops that do not answer.
- **A route cannot be trusted for its label.** The first plan left out routes marked `proto bgp`, as FRR's own. But zebra ignores those that it did not install, so they are the ones that it never reports.
  Now every route for a part of a rack is listed, and excused only while the recorded table has that prefix.
- **Excusing it for the whole window was wrong too.** A route that zebra had removed and the kernel had kept would have passed.
- **A gateway may have one address.** A second one inside the rack can be a server's, and the kernel then drops that server's packets as martians.

## Result

One run of each at 9a71936, with probes. Cases 36 to 43 ran a little earlier. Each that spares the probes is incomplete, and 43 is a complete `no_fault`.

| Cases | Right and complete | Loss seen, `unexplained` | Incomplete | Complete and wrong |
|---|--:|--:|--:|--:|
| 1 to 25 | 4 | 13 | 8 | 0 |
| 51 to 70 | 9 | 1 | 10 | 0 |

## What it does not solve

A fault in a host, BPF on `tcx`, a wrong neighbour that was learned, a switch's chip, a rule that lives for less than a second, and an ECMP path or bond member that no probe hashes to.
