# N916: a no-forward port is taken to receive nothing

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** A complete loss of half in the direction in which 64 of 64 datagrams arrived.

**Cause.** Any `port_down` also stopped what the far end sent.

**Fix.** Such a port has `receives: true`, and a trace lets packets in by it.

**Test.** `OriginsTest.aPortThatOnlySendsNothingStillReceives`.

**Cost.** A new value field.
