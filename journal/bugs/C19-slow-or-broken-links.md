# C19: slow or broken links

**Found by** a model reviewing release 0.1.0.

**How it showed.** At 1.5 Mbit/s an agent saved 3,951 of 30,000 records in 90 s, and `record` saved nothing. A reply that was cut after its headers hung any command. A dead link for reads was kept for minutes. `record` ran out of heap.

**Cause.** The agent sent up to 4 MiB to each node, and replaced a connection that was silent for 2 s, so no large frame ever arrived. `record` sent parts of 4 MiB, and hedged them over the same link.
A request's timeout ends with the headers. The timers that hedge kept each body alive for 10 s. A read link was replaced only if a call of reads was silent, and the list of devices goes by another call.

**Fix.** `Window` shrinks what a lane may have unanswered when a frame is lost and as much has not got through elsewhere, and grows it with prompt replies. Time limits stretch for an entry that is larger than the window.
`record` sizes its parts to take about 3 s, and leaves a node alone while it is well. `WatchedBody` fails a reply that is silent for 10 s. Timers end with their calls. A list of devices that times out replaces its connection.

**Test.** `SlowLinkTest` and `SecondOpinionTest`.

**Cost.** A dead connection with a full window is replaced after 4 s, where it was 2 s; its batches move on at once, as before. After an outage the window takes a few round trips to open.
