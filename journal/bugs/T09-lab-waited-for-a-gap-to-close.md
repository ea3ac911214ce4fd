# T09: a lab waited for an early gap of a kernel to close

**Found by** a model repeating the tests on real Open vSwitch beside other load.

**How it showed.** `lab ovs`, and so `OpenFlowTest`, gave up "waiting for the tables and the probes to be recorded": in 1 of 7 runs on ten cores that were shared ten times over, and in 3 of 7 on three of them.

**Cause.** [N56](N56-slow-listing-repeated-for-each-bridge.md) left a gap in the kernels' records. Both labs wait until the last 2 s give a complete `no_fault`, and the whole window shows that the tables delivered. The second check refused any gap, and the whole window keeps one for 15 minutes. The first guess, a start-up that is slow enough to pass for a loss, was wrong.

**Fix.** N56's, and that check leaves out the gaps of kernels, which say nothing of the tables. The `no_fault` is asked for as before. A lab that gives up now says what its last answer lacked.

That message then showed a second way to wait for ever: the starved switch, which runs in user space, had really dropped or delayed probes for two seconds. So the check also passes over a silent loss that has ended.

**Test.** None of its own. Neither cause can be made at will without starving the machine.

**Cost.** None. The real case about the start-up still refuses such a gap, and any loss.
