# C764: a damaged `revoked.json` kept its node down

**Found by** a model testing disks, zones and certificates.

**How it showed.** One flipped bit gave status 2, and a line that named no file.

**Cause.** The parser's error went straight out.

**Fix.** The file is rewritten from the cluster folder's copy and the peers'. A sole node with no other copy stops, and names the file and the way out.

**Test.** `RevocationsTest.aDamagedFileIsMended*` and `orIsNamedIfThereAreNone`.

**Cost.** None. The file keeps its format, with no checksum: a changed digit is made up for by the union with the other copies.
