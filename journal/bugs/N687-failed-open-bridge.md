# N687: a flow is blamed on a bridge that has failed open

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** A complete loss of 12.5% while every ping arrived.

**Cause.** The flow monitor leaves out the hidden flow that then outranks all others.

**Fix.** The trace that `TableMisses` already made shows its priority. The bridge then `diverts`.

**Test.** `OriginsTest.aFlowIsNoSureLossOnABridgeThatHasFailedOpen`.

**Cost.** A bridge that speaks no old version of OpenFlow is now traced twice a second too.

**What is left.** Over `tcp:` there is no trace ([N957](N957-failed-open-over-tcp.md)). I guessed that the table's statistics would count the hidden flow, but they read `active=0`.
