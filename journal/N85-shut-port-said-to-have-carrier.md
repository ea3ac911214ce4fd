# N85: a shut port was said to have carrier

**Found by** a model testing real Open vSwitch.

**How it showed.** After `ip link set PORT down`, the right link was named with "the port has carrier, but BFD, CFM or LACP finds it dead".

**Cause.** The switch says that a port is not live just before it says that it is down, and only the first was recorded.

**Fix.** Within one round the first message is passed over. If the second comes later, `port_down` is recorded again without the remark.

**Tests.** `NewsTest.aPortThatIsNotLiveJustBeforeItIsDownIsNotSuspected`, `OriginsTest.thatIsNoLongerAGuessOnceThePortIsShut`.

**Cost.** None.
