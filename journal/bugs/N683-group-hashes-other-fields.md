# N683: a group that hashes chosen fields sends all probes one way

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** With `fields(tcp_src,tcp_dst)` and a wrong MTU on the unprobed link, 9 of 16 transfers hung under a complete `no_fault`.

**Cause.** OpenFlow 1.4 does not show a selection method.

**Fix.** The adapter reads it in 1.5, and records the shares as unknown unless the fields tell probes apart. The kernel's listing has the same check of `fib_multipath_hash_fields`.

**Test.** `OriginsTest.aGroupThatHashesWhatProbesShareSaysSo`, `EveryFieldTest`.

**Cost.** A short connection at each change of the groups.
