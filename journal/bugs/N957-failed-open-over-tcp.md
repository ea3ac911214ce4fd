# N957: over TCP, a flow is blamed on a bridge that has failed open

**Found by** a model fixing [N687](N687-failed-open-bridge.md), as what that left.

**How it showed.** A complete loss and cause while every ping arrived.

**Cause.** Only the daemon's own socket traces packets, and OpenFlow neither lists the hidden flow nor counts it as active.

**Fix.** Table 0 does count the packets that the hidden flow matches. Failing open flushes the flows, and later ones get no packet. So the bridge `diverts` once the table matches packets while no listed flow
has counted any, until one does or a packet misses (`HiddenFlow`).

**Test.** `HiddenFlowTest`.

**Cost.** Without a trace, the counters are read twice a second from a change of flows until a flow has counted a packet. In-band control's hidden flows on an otherwise idle bridge look the same, which makes a loss there incomplete.

**What is left.** The first second or so, and a bridge that no packet has reached since it failed open. Doubting every bridge whose flows have counted nothing would make each fault on an idle one incomplete.
