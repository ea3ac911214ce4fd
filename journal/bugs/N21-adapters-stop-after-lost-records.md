# Adapters stopped recording after records were lost

**Found by** a model reading public reports on etcd.

**How it showed.** After two disks were replaced, the FRR adapter stopped every device and lived on. A quiet config folder was never restated.

**Cause.** A session noticed that its device had ended only when it had something to record. The model's devices were never restated, and any failure
in its thread aborted the agent.

**Fix.** Every look checks the device. The model and its feeds are one `Watch`, which begins again as a whole when it fails or its records are lost.

**Tests.** `FrrAdapterTest`, and `ConfigWatcherTest.aWatcherOfQuietFilesNoticesThatItsDeviceHasEnded`.

**Cost.** Every router reconnects then, which is a gap of some seconds.

**The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer set up. They were
run with that one check relaxed to "no loss".
