# L660: a spool file that was cut short cost all later files

**Found by** a model testing the agent and the clients.

**How it showed.** Half of the second of eight files was cut off. 15,978 of 20,000 changes were lost, and six sound files were deleted. Now 1,333 are.

**Cause.** A hole counted as damage only as far as visibly damaged bytes could explain it. The rest passed for acknowledged, and when the cluster lacked it, the spool was given up.

**Fix.** Each run notes what was acknowledged when it was written, and any other hole is damage. In an older spool, every hole between two runs is.

**Test.** `SpoolDamageTest.aFileThatIsCutShort*`.

**Cost.** About 40 bytes a run, in a field that earlier releases ignore. If a process died while it was sending its spool, and the cluster then lost two disks with what it had sent, those numbers get gap records too.
