# Damage went unseen

**Found by** a model reading the docs on storage.

**How it showed.** A block that was malformed under a right checksum was never mended. Neither `status` nor the metrics showed a damaged block. On a
cluster of one, a flipped bit in the journal's last write passed for a torn write.

**Cause.** The scrub trusted RocksDB's checksums, and told only the log. Nothing recorded how far the journal had been synced.

**Fix.** The scrub decodes every block and compares it with the stream's hash. Each node reports what it has yet to mend, in `status` and in
`store_damaged_blocks`. For the last write see [damage-or-environment.md](../decisions/damage-or-environment.md): a sole copy refuses to start, so the script that
showed it no longer gets as far as its question.

**Tests.** `RecoveryTest.aBlockThatIsMalformedUnderARightChecksumIsFoundAndMended`, `LoneNodeTest.statusShowsDamageThatCannotBeMended`,
`MissingFileTest.damageInTheLastWriteDoesNotPassForATornOne`.

**Cost.** The scrub's 16 MiB/s now counts decoded bytes, so a pass over changes takes several times as long (not measured). `status` waits up to 0.4 s
for a slow node's report.
