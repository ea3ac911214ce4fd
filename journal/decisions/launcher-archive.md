# Starting a command quickly

**Problem.** `why` took 1.2 s from keypress to exit, of which the cluster's answer was a few hundredths. The aim is half a second.

## The class archive

The launcher keeps a class-data archive. The first version used `-XX:+AutoCreateSharedArchive`, which writes it when a
command first exits. On JDK 25.0.3 that crashed once in `LambdaProxyClassDictionary::find_lambda_proxy_class`: a signal began
the exit, and another thread linked a lambda during the dump. The crash report went to standard output, where an answer belongs.
So the archive is made from the class list of a rehearsal that runs a node, records a history and asks about it.

It cannot be shipped, because it fits one exact JVM. Nor can an installed copy write beside its jars. So both launchers make it
before the first command, the installed one in the user's cache, under a name that changes with the JVM and the build. Making it
in the background would hide the wait, but leave a JVM running after a command has returned. `serve` never waits for it.

## What was left

I had blamed class loading and reflection. Timing the last line of output against the exit, `-Xlog:class+init` and `perf` by thread showed more.

| Found | Change |
|---|---|
| The JVM lived 0.32 s after the answer was printed. At exit it waits for threads in native code, and the HTTP client's selector is one | The command shuts its client down |
| picocli read the options of all 23 commands. One default loaded BouncyCastle, whose jar's signature was then checked | Only the named command is read |
| JSON, the P-256 tables and the answer's deserializer were set up in turn | They are set up beside the parsing and the handshake |
| Half of the CPU went to the first compiler, for code that runs once | Its thresholds are ten times higher |

Each row is the median of five to nine runs of `why` on `example/records.jsonl`, on a machine with a load average of 45 to 55.

| | Wall | CPU |
|---|--:|--:|
| Before | 1.76 to 1.89 s | 1.70 to 1.77 s |
| The first two changes | 1.24 s | 1.44 s |
| The third | 0.97 s | 1.42 s |
| The fourth, with the serial collector | 0.72 s | 0.96 s |

## Not kept

| Tried | Result |
|---|---|
| JDK 25's ahead-of-time cache, from the same rehearsal | Slower. It loads all 13,000 classes at once, the node's too |
| The same, from a run of `why` alone | 0.70 s against 0.72, for a second archive and a second rehearsal. picocli's classes are too old for it |
| The serial collector | Under a tenth faster, and the JVM would refuse to start for a user who names another |
| Not relocating the archive; fewer picocli converters | No difference |
