# What a node serves without a quorum

Three leads of [the first fixes](../runs/first-fixes-after-1c5b57d.md) were read again in `Gate` and `Revocations`. None was run, and no code changed.

| Lead | The other choice | Why it stays |
|---|---|---|
| `/metrics` is served before a quorum has told the revocations | Refuse the scrape | That was [C761](../bugs/C761-survivor-silences-the-alert.md). Known revocations still hold, and the peers are asked first |
| The lease shuts exports and backups on a last survivor | Exempt them | They show every record, and a node cannot tell dead peers from a cut, so K21 would be back. Starting the lost nodes, even on empty disks, renews the lease |
| With zones of 3, 1 and 1, a majority of 1c5b57d and a quorum of today need not overlap | Demand both | The two small zones would stop while the large one is down, which was C760 |

The third is real while the large zone runs 1c5b57d and is cut off from both others. A revocation that is done on one side then reaches the other only when the cut ends.
1c5b57d has no lease, so its running nodes had that fault in every cut. It ends with the upgrade.
