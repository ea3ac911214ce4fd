# S705: `credential rotate` signed whatever the holder's file claimed

**Found by** a model testing credentials.

**How it showed.** The holder of `tor-7*` edited its certificate, and after a routine rotation could write `inventory`.

**Cause.** The grant, serial and expiry were read from that file, and no signature was checked.

**Fix.** `Authority.recordOf` gives them only for a certificate that equals its own copy. Anything else is refused.

**Test.** `CredentialsTest.rotationRenewsNoRights*`.

**Cost.** None.
