# What Fabricwise takes from the papers

This entry says what the design borrows from each paper, where it departs, and how far each claim about a paper was checked.
Figures here are the papers' or their authors', not our measurements.

**No paper was read in full.** For DiffProv and NetSight we could open only the first page, the start of a talk and other people's
notes. Several points began as a model's recollection, and most are still that. *Recalled* marks them below. Do not quote them as
the papers' results.

## Sources opened for the check

| | Source | Kind | Part seen |
|---|---|---|---|
| 1 | Chen, Wu, Haeberlen, Zhou, Loo, [The Good, the Bad, and the Differences](https://fdocuments.in/document/the-good-the-bad-and-the-differences-better-network-angchenpaperssigcomm-2016pdf.html), SIGCOMM 2016 | The paper | Abstract |
| 2 | The same authors, [slides for Differential Provenance: Better Network Diagnostics with Reference Events](https://paperzz.com/doc/7102700/detecting-covert-timing-channels-with-time), the HotNets 2015 forerunner (the address names another work) | Authors' talk | Text of the first six slides |
| 3 | [xzhu0027's notes on DiffProv](https://xzhu0027.gitbook.io/blog/fault-tolerance/index/the-good-the-bad-and-the-differences-better-network-diagnostics-with-differential-provenance) | Second-hand | All |
| 4 | Handigol, Heller, Jeyakumar, Mazières, McKeown, [I Know What Your Packet Did Last Hop](https://preview.concepedia.online/publication/W1408671314), NSDI 2014 | The paper | Abstract |
| 5 | The same authors, [slides for ndb](https://studylib.net/doc/5702530/where-s-the-debugger-for-my-software), NetSight's 2012 forerunner | Authors' talk | Text of the first ten slides |
| 6 | sundongxu's notes on NetSight, in Chinese: GitHub `sundongxu/sundongxu.github.io`, `source/_posts/Network/Measurement/related-work-netsight.md` | Second-hand | All |
| 7 | Wu, Zhao, Haeberlen, Zhou, Loo, [Diagnosing missing events in distributed systems with negative provenance](https://scholar.archive.org/work/pqzcqilbxjal3eyy5qkchxoq5u), SIGCOMM 2014 | The paper | Abstract |
| 8 | The Stanford backbone rules, as prepared by the ANTS Lab for APKeep: GitHub `XJTU-NetVerify/apkeep`, `networks/stanford` | Data | Counted and searched |

What is said of ExSPAN, DTaP, provenance compression, Everflow and the verifiers comes from an earlier reading of abstracts, authors'
code and data, and third-party notes. It was not checked again.

## The recalled points

| Point | Result | Evidence |
|---|---|---|
| DiffProv: the operator supplies the reference | **Confirmed** | In [2] the operator collects a bad and a good event and hands over both. [1] assumes that operators have such examples. |
| It follows the good tree's derivation downward and inverts rules | **Not confirmed** | [3] supports the loop around this step: taint, climb, roll back, change, roll forward, repeat. It does not say how the base change is found. |
| It fails on hashes | **Not confirmed** | No source mentions it. |
| It fails on a badly chosen reference | **Not confirmed** | [1] asks for a similar packet, and does not say what happens otherwise. |
| Its answer need not be minimal | **Not confirmed** | Consistent with [1], which claims the exact cause only for many cases, and with [3]. Neither discusses minimality. |
| Trees of 150 to 200 vertices | **Not confirmed** | No source gives sizes. |
| One cause for each fault | **Not confirmed** for the cases | [2] gives a single difference as the ideal. [1] does not promise it. |
| Up to a minute, nearly all of it replay | **Not confirmed** | [3] supports that there is replay, second-hand. No source gives times. |
| Case 1, a prefix written too narrowly | **Confirmed** in outline, for the forerunner | [2]. The symptom is delivery to the wrong server, not a drop. |
| Cases 2 to 5, and that there are five | **Not confirmed** | [1] says only that the cases come from software-defined networks and MapReduce. |
| NetSight: each hop sends a postcard with a version | **Confirmed**, second-hand | [6]: header, switch, output port and version. The backtrace in [5] shows the matched entry and a table version at each switch. |
| The version is that of the switch's tables | **Refined**, second-hand | [6] describes it both as the forwarding state's version and, in the prototype, as the matched entry's. A proxy on the control channel counts flow changes and writes the count into each rule's postcard action. |
| 7 to 15 bytes a hop, compressed | **Not confirmed** | [6] describes the compression, across a packet's hops and a flow's packets, with no sizes. We do not know whether the figure is for a hop or a packet, so it is no baseline for ours. |

Nothing that we opened contradicts a recalled point.

## DiffProv (Chen et al., SIGCOMM 2016)

One early difference changes everything after it, so subtracting one tree from another can leave more vertices than either had [3].
DiffProv instead treats the two packets' differing fields as equivalent, carries that up the trees, and stops at the first vertex with
no counterpart. It changes the state there, replays, and repeats until the trees agree [3].

**Taken:** comparing a failing flow with a working one; aligning from the packet onward, ignoring what differs only because the packets
do; and testing a change by replay.

**Departures:**

- Fabricwise picks the working flow: the same class when it last worked, then a sibling ECMP path, then the nearest pair that works.
  The engineer may name one instead.
- The goal is that the loss ends on every branch and every part of the header space, not that two trees agree.
- A cause is something that happened: a line added or removed, a deploy, a failover or a physical event. We undo recorded changes
  rather than solve for new values. Only a first value, which has nothing to go back to, is removed or replaced by the working flow's equivalent.
- ECMP members are equivalent and replay follows all of them, so no hash has to be inverted.
- Candidates are tried alone and then in sets, and any that makes no difference is dropped.
- Replay covers only the slice of state that the pair's headers depend on.
- Missing records make the answer incomplete, and it says which.

### The five network cases

Only the first sentence of case 1 rests on a source. The rest of each set-up is recalled, addresses included. The rebuilds are our
own, and are specifications, not results. A test built from one is "modelled on" DiffProv's case; it does not reproduce it.

As recalled, cases 1 to 4 send packets to the wrong host. Fabricwise asks about loss between racks, so a rebuild either delivers to
the wrong rack or turns the wrong turn into a drop.

#### 1. A prefix written too narrowly

The talk [2] shows six switches, two web servers and a deep packet inspection box, with the subnets 4.3.2.0/24 and 4.3.3.0/24 and a
flow entry that is too specific, so that some traffic reaches the wrong server.

| | |
|---|---|
| Set-up (recalled) | Requests from the untrusted source range 4.3.2.0/23 should reach server 1, whose traffic is inspected. All others go to server 2. Switch S2 has a specific rule towards S6 and server 1, and a general one towards S3 and server 2. |
| Fault (recalled) | The specific rule says /24 where /23 was meant. |
| Failing; working (recalled) | From 4.3.3.1, which takes the general rule; from 4.3.2.1, which takes the specific one. |
| Answer (recalled) | The prefix in the specific rule. |
| Rebuild | A permit for a source range sits above a general deny. An edit narrows the permit to the lower half. Expect `acl_deny` for half the traffic, and the edit among the causes. |

Rebuild it a second time with the permit narrow from the start. That is the harder form. The failing packet never touches the guilty
line, and removing that line cures nothing, while removing the intended deny does. Only putting in the working flow's equivalent
(a permit that covers the upper half) leads to the narrow line. Expect `never_worked`, with that line named.

#### 2. Two apps whose rules overlap

| | |
|---|---|
| Set-up (recalled) | Two controller apps program one switch, each unaware of the other. One sends traffic to a web server at low priority. The other sends suspect traffic to a scrubber at high priority. |
| Fault (recalled) | The two matches overlap, and some legitimate traffic lies in the overlap. |
| Failing; working (recalled) | A legitimate packet inside the overlap, which is scrubbed; one outside it, which is served. |
| Answer (recalled) | The high-priority rule. |
| Rebuild | Routing delivers a whole rack. The mitigation app then adds a higher-priority entry that diverts or denies half of it. Expect a partial loss and one cause, the mitigation line. Routing is not blamed. |

#### 3. A rule that expires

| | |
|---|---|
| Set-up (recalled) | A multicast rule sends a video stream to two hosts. A lower-priority rule also matches the stream. |
| Fault (recalled) | The multicast rule times out, and the other rule delivers the stream to a wrong host. |
| Failing; working (recalled) | A packet after the expiry; a packet of the same stream before it. No present packet serves as a reference. |
| Answer (recalled) | The missing rule. |
| Rebuild | A unicast route hides a less specific one that leads elsewhere, and is then removed. Expect the removal as a cause, with the same class before it as the working flow. The failing tree no longer holds the entry, so the removal must be followed. |

A timeout is not one of our kinds of cause. The rebuild removes a config line, so it tests the reference in the past and not the timer.

#### 4. Two faults on consecutive hops

| | |
|---|---|
| Set-up (recalled) | Case 1 on a larger network. |
| Fault (recalled) | Two neighbouring switches each hold a bad entry for the same traffic. With the first repaired, the packet goes wrong at the second. |
| Failing; working (recalled) | A packet from the affected subnet; one from a subnet that both switches handle properly. |
| Answer (recalled) | Both entries, one in each of two rounds. |
| Rebuild | Two separate lines drop the same traffic, at the source's switch and at every next hop. Expect both, as `each_sufficient`. Undoing either alone leaves the loss. |

The recorded failing tree ends at the first fault and holds no trace of the second. Candidates therefore have to be collected again
from the replayed tree whenever an undo moves the loss without ending it.

#### 5. One bad entry in the Stanford backbone

| | |
|---|---|
| Set-up (recalled) | An emulation of the 16-router backbone, with about 757,000 forwarding entries, 1,500 ACL rules and background traffic. The scenario comes from the ATPG paper (Zeng et al.). |
| Fault (recalled) | An entry on the destination's router drops packets for 172.20.10.32/27. Twenty more bad rules, ten on the path and ten off it, do not affect this traffic. |
| Failing; working (recalled) | A packet to that subnet; one from the same host to 172.19.254.0/24, which lies behind the same router. |
| Answer (recalled) | The one entry, and none of the twenty. |
| Rebuild | Load [8]. Make the route for 172.20.10.32/27 discard on the router that the path ends at. Add twenty seeded faults for other prefixes, ten on the path's routers. Expect `discard` there and exactly one cause. |

In [8], 172.20.10.32/27 leaves `coza_rtr` and `cozb_rtr` by `vlan10`, and both backbone routers have a route for it. The same four routers hold 172.19.254.0/24. That fits the
recollection without proving it. The data holds 3,840 forwarding rules and 686 ACL rules, far fewer than recalled for the paper, so
times and sizes cannot be compared. Its update file also removes as many rules as it adds: load only the additions.

## NetSight (Handigol et al., NSDI 2014)

NetSight records each packet's whole journey [4]. Every hop emits a postcard. Servers gather a packet's postcards, order them by
topology, compress them and archive them [6].

**Taken:** a packet's history names the version of the state that it met, so it stays true after the tables change. Packets of one flow
are stored as differences.

**Departures:** a packet carries the ids of its hop templates, and only the switch where it ends records it. Nothing is sent for each
hop, and nothing is assembled on ingest. The price is that a packet which vanishes silently leaves no partial trail, so counts must
place that loss. A NetSight history ends at the matched entry; ours goes on through the controller's rules to a config line or a deploy.

## The other papers

| Paper | Taken | Departure |
|---|---|---|
| **ExSPAN** (Zhou et al., SIGMOD 2010) | A graph of tuples and rule firings, split by device. A message carries a reference to its derivation, not the tree. | Its ids are content hashes and its rows go when the tuple does, so it explains only the present. Our ids are `device/incarnation/seq` and records never change, so two lives of one entry stay distinct. Its query waits for every child; ours reports a missing cause and the reason. |
| **DTaP** (Zhou et al., VLDB 2013) | The model: timestamped inserts, deletes, derivations and underivations, each derivation with a trigger and preconditions. | Its logs stay on the node that wrote them. Ours go to three recorders, so a dead switch can still be explained. We have no send and receive records: a cause names a record on another device. Progress marks say when an absence can be trusted. |
| **Y!** (Wu et al., SIGCOMM 2014) | Explaining an absence by asking under what conditions the thing would have happened [7], and doing so on demand. | Considering every possible sender explodes on a Clos fabric. An absence is a leaf, expanded only for the failing flow, along its removal or the working flow's derivation. |
| **Distributed provenance compression** (Chen et al., SIGMOD 2017) | Static analysis of the rules finds the packet fields that decide a tree. Packets equal in those share it, and classes share hops. | There, a route update floods a reset, a packet's row does not name the tree's version, and a dropped packet has no row. Our templates are immutable and cite entry versions, so nothing is broadcast, and drops are recorded. Packets go in columnar blocks rather than rows of three hashes. |
| **Everflow** (SIGCOMM 2015) | Two levels of evidence: detail for some traffic, counters for the rest. | We do not choose the detail by whether traffic looks abnormal. Every packet is kept for hours; counts, with a witness packet for each pair and outcome, are kept for 30 days. |
| **VeriFlow, Delta-net, APKeep** | Reasoning over classes of headers rather than single packets. | They keep network-wide classes current, at about 40 to 500 µs an update. At 400,000 changes a second that works out to 16 to 200 cores. We split only one rack pair's headers, and only when asked. |
