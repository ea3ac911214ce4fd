# N51: a probe that found its send buffer full was counted as lost

**Found by** a model testing the adapters, by reading.

**How it showed.** Probes that wait for a dead neighbour's ARP take up their socket's buffer, which the probes to all racks share. With half of the sockets full, 154 probes to a healthy rack were counted as sent, and 93 arrived.

**Cause.** `send` returns 0 on a full buffer, and `Prober` did not look at that.

**Fix.** Such a probe is not counted. If none can be sent for two seconds, the answer says that no probe was sent.

**Test.** `FullBufferTest`, on a real kernel, which failed before.

**Cost.** None.
