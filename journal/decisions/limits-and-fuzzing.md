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
