# An Ethernet address set with `load:` was ignored

**Found by** a model testing the clients and adapters.

**How it showed.** A dead server was a complete `no_fault`.

**Cause.** Only an unmasked `set_field` was recorded as `ethernet_to`.

**Fix.** Every write to that field is: whole, masked or of some bits. A bucket's address needs nothing more, since a way already names its group.

**Tests.** `OriginsTest.anEthernetAddressIsSeenHoweverItIsSet`.

**Cost.** None.
