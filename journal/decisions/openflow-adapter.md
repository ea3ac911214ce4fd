# What the OpenFlow adapter may claim

The flow monitor gives no time, sequence or writer, and drops history for a slow reader. The adapter's
job is mostly to avoid saying more than it knows.

## A cookie is no proof

`mod-flows` keeps an entry's cookie, so blaming the line with that cookie accuses a line of someone's
hand edit. Many sites also give one cookie to a whole file.

| Option | Verdict |
|---|---|
| Cookie alone | Wrong in both cases |
| The first entry seen after a line changes | Fails on shared cookies, and after a restart |
| Run `ovs-ofctl parse-flows` | Needs the program beside the adapter, and gives text to parse again |
| Parse the modelled part of the syntax, and compare | Chosen. The `ofproto/trace` test also checks that every random line finds its entry |

A controller's claim is cited by key, since looking each one up would cost a round trip for each flow. A
deletion cites a relation of its own: citing the claim would blame the controller's inputs for a
stranger's `del-flows`. When a cited key cannot be found, diagnosis names the entry.

## Marks follow barriers

The agent marks a device complete up to its own clock. After `SIGCONT` it would do so before the adapter
had read its backlog, and the recorders would vouch for tables that had changed. Noticing the stall and
recording a gap leaves a race with that first mark. `Device.vouchThrough` removes it: the mark stops at the
last barrier that was answered, and ending the incarnation makes all after it a gap. Pauses, late changes,
lost connections and a killed process then share one path.

## Smaller choices

- Groups are read again whenever a `REQUESTFORWARD` arrives. That spares decoding group-mods, and covers
  OpenFlow 1.5's bucket commands. I took a missed `insert-buckets` for a bug; the inserted bucket had weight 0.
- `SET_CONFIG` is needed to hear anything, and also sets the bridge's fragment handling. The adapter echoes
  the flags that it reads.
- A loop that reopened a superseded device would fight a second adapter for ever, so it stops.
- openflowj cannot parse monitor replies or Nicira actions, and I know of no kept library that reads both
  pcap and pcapng, or a small one for sFlow. Those three decoders are our own, and fuzzed.
  The capture reader gave the same times, lengths, addresses, ids and ports as tshark on 440 packets that
  tcpdump, editcap and mergecap wrote.

## Bursts

On a 32-core virtual machine at load 35, into a history in memory, with 50,000 lines in a watched file:

| Pushed by | Push | Recorded after | Citing their line | Gaps |
|---|--:|--:|--:|--:|
| `add-flows`, over a Unix socket | 2.4 s | 0.3 s more | 50,000 | 0 |
| One bundle, watched over TCP | 0.5 s | 1.3 s more | 50,000 | 0 |

The switch pauses once about 128 kB are unread, so one thread does nothing but drain the socket. A single
`ovs-ofctl` waits for each reply and cannot push 50,000 in 2 s beside the adapter, so the test uses four.

## sFlow is shown, not judged

Scaled samples could have been written as counts. The test for silent loss compares sent with delivered to
0.1%, and sampling error alone would trip it. So samples have their own device and their own field in the answer.

## The exact rules

As of f3c83a8.

| The entry | Its origin |
|---|---|
| Has the cookie, table, priority, match and effect of a line. A group has the line's buckets | That line |
| Is deleted after its line was edited or deleted, and the file was applied | That edit |
| Has a cookie that the controller claims | The controller's derivation |
| Was there at first contact, even if a line matches it | Unrecorded |
| Was added, modified or deleted by anyone else, timed out or was evicted | Unrecorded |

The file was applied if the switch holds the lines that were saved with that edit or after it, and any flow that went at the
same moment although the file still has it. A removal is recorded at once, and again with its edit when that is so.
If the same flow is back by then, the time between its deletion and its return has no origin.

If an entry of unrecorded origin is guilty, the answer names the entry, blames no line and is incomplete.
A line is named as "likely", because the replay goes by [citations](../../docs/integration.md#what-declaring-rules-adds).

A port that is down, deleted, set to `no-forward`, or found dead by BFD, CFM or LACP is a `link_down`. With `no-forward` it still receives. A rack's port is the link to `rack-N`.
Those three also find a sound link dead if the far end does not run them, and the switch still outputs to it. So their finding is `inferred`, and a loss
at that port is complete only if both ends report it or probes are lost.

Each flow becomes one [`flow` tuple](../../docs/forwarding.md#flow-tables), or one for each address family or rack
prefix that it spans. Flows that no rack's IP packets can match, such as ARP's, become `other_flow`.

A table miss is a drop, unless `mod-table` has set the table to `continue`. Table 0 then goes on to table 1, and a miss in a later one is unmodelled. A port that is
set to `no-flood` is selective, while a flow for ARP has an unmodelled action such as `NORMAL`. Only OpenFlow 1.2 and 1.0 have those settings. If the bridge speaks them, the adapter
opens a connection in each, and reads them twice a second and when something begins to change.
While ARP has such a flow, a port of the inventory that has a `tag`, `trunks` or `vlan_mode` is selective too. The adapter reads those from `db.sock`, beside the bridge's socket.
If it cannot, as over `tcp:`, `no_fault` is incomplete. Forward ARP by explicit outputs to avoid that.

A controller of OpenFlow 1.2 or older gets the misses, and may forward them. The adapter finds out with `ofproto/trace`, on the daemon's socket beside a `unix:` one.
If there is one, or it cannot tell, a loss by a miss is incomplete unless probes are lost.
The same trace shows a bridge that has failed open. Over `tcp:`, counters do: table 0 matches packets that none of its flows has counted. Its hidden flow outranks all others, so a loss on it is incomplete unless probes are lost.

A fragment matches no flow for a port. So where a UDP port passes and the unnamed ports are lost, `no_fault` for that port is incomplete.
It is also incomplete behind a group whose `fields` do not include both IP addresses, or `udp_src` with `hash=ports`.

A flow that drops ARP makes all of its switch's packets unmodelled, or those of its `in_port`, unless an ARP flow above it in
its table does something else. Flows that can match ARP or IPv6 neighbour discovery, or that set the Ethernet destination, are also
[listed as `unmodelled`](../../docs/adapters.md#what-an-adapter-does-not-see). One that takes the ARP or discovery of only some of a rack's hosts is selective, as is `set-frags drop`.
Meters, and the groups that ARP can reach, are listed too. They and unmodelled actions have a checksum, so that any edit shows.
ARP need not go the way of the IP packets, so such a flow counts on every switch, as far as that switch is recorded. If one that carries ARP stops reporting, `no_fault` is incomplete for a minute.

### What it cannot know

- Anything below IP, TTL expiry, a port that STP or RSTP blocks, and settings in the database such as `protected`. Only [probes](../../docs/traffic.md#probes) show that loss.
- Over `tcp:`, that a bridge has failed open, until about a second after a packet next reaches it. Set `fail_mode=secure`.
- That a flow whose line was deleted went by hand, and not with the file. If it went over 10 s after the save, the answer is incomplete.
- Who sent a flow-mod, or exactly when. A change is dated when it is heard: as a rule within milliseconds.
- An entry's state between two changes that come within one round, which is half a second at most.
- Whether a switch is dead. One that does not answer is lagging.
- How many packets were lost. Without probes the loss is `predicted`; [sFlow](../../docs/traffic.md#sflow) can show samples of it.

### Gaps

The adapter sends a barrier every 100 ms, and marks a switch complete only through the last one that was
answered. It reconnects and leaves a [gap](../../docs/adapters.md#gaps) when:

- the connection ends, or the switch is silent for 10 s;
- a change may have waited more than 2 s to be recorded, or a flow, group, meter or port changed twice in a round of over half a second;
- 64 MiB wait to be read, or the switch pauses its monitor because the adapter itself was stopped.

Settings, such as for fragments or table misses, are only polled. A round of over 2 s therefore counts as a [selective entry](../../docs/adapters.md#what-an-adapter-does-not-see) for as long as it lasted, so there is no `no_fault` for that time.

The monitor does not report a flow that evicts another. So the adapter reads that table again, at most four times a second.

### Taking over and reconnecting, for every adapter

A cluster has one inventory, and the OpenFlow or FRR adapter records it. So one such process serves the
whole fabric. A second one takes the devices over, and the first says so and stops recording, also if it was cut off meanwhile or the inventory is edited.
To find out, it writes `reconnected(source)` on a device that it holds, and waits for the cluster, before it opens one again or follows an edit.
Only its first opening of a device takes that from another writer.

An adapter reconnects by itself, after 0.1 s and then at least every 2 s. If connections keep failing within a minute of
being made, the wait doubles each time, up to a minute. It also begins again if the cluster loses its records. Each connection is a new
[incarnation](../../docs/model.md#devices-and-streams) that restates the device. From the last moment that the
adapter could vouch for until then, the device has a gap. `status` lists it, and an answer that needs
that time is incomplete. While the source cannot be reached, the device is lagging.
