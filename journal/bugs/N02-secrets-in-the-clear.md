# Secrets were stored in the clear

**Found by** a model reviewing release 0.1.0.

**How it showed.** 23 password hashes in 698 real files, `bindpw X`, `ipmitool -P X`, and a value below `password: |  # note`.

**Cause.** Only what followed a known word was masked, and a block was recognised only if nothing followed its `|`.

**Fix.** A line that is not understood keeps only network words, their numbers and addresses (`Vocabulary`). That left a hole in files given with
`--no-secrets-in`, and for a secret that looks like a number. So whatever follows `keyword:` or `keyword=`, the deeper lines below are now masked too,
and a comment does not end the block.

**Tests.** `MaskingTest`, `SecretsTest`, and real case 24.

**Too much was masked.** `permit gre any any` lost its protocol, and `announce PREFIX` its verb, so a controller could not cite it. The repros of N13 and N16 showed that, by no longer
setting up. The word after `permit` or `deny` now counts as a name, and `announce` and `withdraw` as network words.

**Cost.** Unknown lines show less, and are told apart by a keyed fingerprint. What 0.1.0 stored cannot be taken back: the changelog says which secrets
to change.
