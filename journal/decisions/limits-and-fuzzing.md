# Limits on relations and loads, and fuzzing trusted input

## Where a limit on relations belongs

We first stated none, believing that relations take only disk. That was wrong: the index keeps a set of each stream's
relations on the heap, so a device that invents names grows it for as long as its stream is kept.

| Place | Why not, or why |
|---|---|
| For each batch, at the door | Needs no state, but bounds nothing. And an agent regroups what it resends, so acknowledged records could be refused |
| For each device, at the door | Each node sees other batches, so one could refuse for good what another had acknowledged |
| From the index, in the background | Free on the ingest path, but inexact, and it would stop the device's old relations too |
| In the acceptor | Copying goes through it too, so a hand-over could refuse what the cluster had acknowledged |
| **In the voter** | Chosen. A replica withholds its vote, and still copies whatever two others hold |

Replicas can count differently, since one that was refilled after a sweep never saw the swept names. So the refusal is
"busy" and never final. The price is a hash and a set lookup for each appended change, and that `record` takes five
seconds to give up. The check itself is one comparison until a stream is near the limit.

## A bounded queue that bounded nothing

Loads had four threads and eight places, and no test. Writing one showed that a body is read whole before it asks for a
place, so any number of 16 MiB bodies could be on the heap. Each is now charged its declared length before it is read.
A refused body is drained, so that its sender gets to read the reason.

## Fuzzing what only nodes write

The store's files and the nodes' messages had been left out, as they are checksummed or sent under TLS. With the checksum
made right, 25 seconds of Jazzer for each target gave 60 findings in 8 targets, nearly all of them indexes out
of range, and one allocation that filled the heap. Frames from agents, the only ones of these that come from outside, gave none.

- **Sealed values.** A check before each index would be on the path of every read. The decoders now bound only what they
  allocate, and one wrapper turns the JVM's own range check into "unreadable", so the read goes to another replica. It
  could hide a bug of ours as damage, but it logs it, and an answer is then incomplete, never wrong.
- **Journal records and manifests** do not count as damage. Setting the store aside is right for a bad disk, but a bug in
  the writer strikes all three copies, and all three would empty themselves.
- **Peers' messages** are checked for form before anything acts on them. Catching exceptions instead would leave a
  half-applied message. Their entries were at first believed, since checking them on each replica triples that cost,
  and three findings were excused that way. But the check at intake is about 1% of a node's samples, and one unreadable entry would
  be journaled and stop both other replicas at every start. They are now checked too. A model that did not
  write that change reviewed its test: the fuzz target only lost its excuse, so it is stricter.

Two of the new checks were wrong, and the suite caught them: blocks may have more rows than the sealer gives them, and the
simulated store lets state expire though the real one does not.

## Measuring memory

Peak heap depends on when the collector runs, so growth is judged by bytes allocated. That found a chain of 900 rules
taking 30 times the memory of 90, in the sets of relations that each one needs; as bits it takes 10 times. Without
sealing in the measure, small loads ended before the sealer woke and looked cheaper than they were.

`GrowthTest` fails at 20 times the memory. A model that did not write it reviewed that bound. It has been the same since the test's first commit, so no
earlier test was loosened, and it catches the 30 above. But it misses a quadratic part that is under a ninth of the small case's cost. Only the
size of a record needs it, at 14.6 times, which nobody has explained. The other six measure 8 to 11.5, and could be held to 13.

Testing the limit of 200 partial sets found that each replay's trace is kept: 200 faults on 200 spines hold 400 MB.

## The limits on work, and their tests

As of f3c83a8.

The tests try the limits from both sides: `LimitsTest` on a node with 192 MiB of heap, and those of blocks, rules and diagnosis in 256 MiB.
Only a search of 200,000 switch visits needs more: about 450 MB, tried in 640 MiB.

A batch that would pass the limit on streams is answered "busy", with the reason: an agent keeps it and tries again, and
so does `record` of a pipe. A relation too many is refused for good, by the agent at the call, or once two nodes count it so. Either limit only withholds a node's vote. What the other two have acknowledged is
copied there all the same.

| Work | Limit | Tested in |
|---|---|---|
| Questions on one node | Up to 16 at once, and one more for a credential that has none running. One that [would wait too long](../../docs/operations.md#overload) gets status 503 | `AdmissionTest` |
| Exports; `tuples`, `lines` and `changes`; `losses` and `impact` | The same, with 4, 2 and 1 at once. In place of 24 and 72, a flood takes 12, 24 and 5, and three times that. Others wait up to 30, 30 and 50 s | |
| `incidents` and `check` | One at once. Others wait up to 30 s, and a list that takes over 40 s is [`too_large`](../../docs/incidents.md#limits) | |
| Loads on one node | 4 at once and 8 waiting; then status 503 | `LimitsTest` |
| The bodies of loads, together | An eighth of the heap, from 16 MiB to 1 GiB; then status 503 | `LimitsTest` |
| What requests read, and nodes keep | Shares of the heap: see [storage](store-layout.md#limits) and [the feed](../../docs/architecture.md#the-feed) | |
| What questions build, and their replies | Once three quarters of the heap are taken, large ones start again, one at a time. One that does not fit alone is `too_large`, or gets status 503 | `WorkingMemoryTest` |
| Replies that their readers have yet to take | A sixteenth of the heap for one credential, and a quarter for all. Then one of over 64 KiB gets status 503 | `RepliesTest` |
| The time of one request | 60 s | |
| Proofs and tracing | See [diagnosis](../../docs/limits.md#questions) | `LimitsTest`, `WorkLimitsTest` |
| One search for causes | See [causes](../../docs/causes.md#limits) | `WorkLimitsTest`, `ReadLimitsTest`, `EndlessRulesTest` |

| Connections to one node | Limit | Tested in |
|---|---|---|
| In all | One for each 64 KiB of heap, and 8,192 fewer than the process may open files | |
| Of one credential | Half of that; then status 503 | `ConnectionsTest` |
| To a client that has vanished | Closed within 20 s; a direct link in 25 s, other HTTP/1.1 in 5 minutes | `ConnectionsTest` |

### Records that make no sense

| Record | What happens |
|---|---|
| A hole in `seq`, a reused id, a time that goes back or is over a second ahead | Refused. An agent's time that is ahead is [only put off](../../docs/replication.md#cluster-time) |
| Causes that form a cycle, or lie in the future | Kept and shown as recorded. Each record appears once |
| A cause that never arrives | Answers that need it are incomplete |
| A declared rule that never ends | Answers that need it are `too_large` |

Recorded text is never interpreted. Commands print control characters as `\u001b`, and logs as `?`.

## The suites

As of f3c83a8.

Every build gives each target its past findings and a seeded share of random damage. This also runs Jazzer on a suite's
targets for ten minutes, with a core and 1 GB for each. `-Dfuzz.targets=REGEX` picks some of them.

```sh
./mvnw -Dquick -pl cli -am test -Dtest='BlockStoreFuzzTest#jazzer*' -Dfuzz.seconds=600
```

| Suite | Targets | What malformed input may do |
|---|---|---|
| `FuzzTest` | JSON lines, records, blocks, rules, config lines, scenarios, questions, evidence, spoiled histories | Be refused |
| `SettingsFuzzTest`, `UpkeepFuzzTest`, `BackupFuzzTest`, `PolicyFuzzTest` | Cluster files and maps, settings, backups, ids, addresses, times, patterns, a sweep's sets of records | Be refused |
| `AccessFuzzTest` | Session tokens, their certificates, credential files | Sign nobody in |
| `MessageFuzzTest` | Agents' frames and peers' messages, given to three simulated nodes | Be refused or dropped |
| `ReadCodecFuzzTest` | Reads and their results between nodes | Fail that read |
| `BlockStoreFuzzTest` | State blocks, index runs, live sets, catalogs and series, under a right checksum | Count as [damage](../../docs/storage.md#failures) |
| `JournalFuzzTest`, `SpoolFuzzTest` | Journal files and records; an agent's spool | The same |
| `FrrFuzzTest` | Kernels' listings and BMP feeds; config files | End that connection. A file is never refused |
| `OpenFlowFuzzTest`, `SflowFuzzTest`, `CaptureFuzzTest` | OpenFlow messages, flow files, the inventory; sFlow datagrams; pcap and pcapng | Be refused |

A node is [trusted](../../docs/security.md), so only the form of its messages, and of the entries in them, is checked.

To add a parser, make its module depend on `fabricwise-fuzz`. The target may throw `BadInputException` and nothing else.

```java
class PrefixFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    return List.of(Target.ofText("prefix", Prefix::parse, "10.0.0.0/8"));
  }
}
```

Findings land in the module's `target/fuzz/NAME`. Once fixed, each is kept gzipped in `src/test/resources/fuzz/NAME`.
