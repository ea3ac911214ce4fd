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
