# K23: nothing removes a secret once it is stored

**Found by** a model reading the changelog.

**How it shows.** `switch = X`, as 8018822 stored it, is still in an export after today's adapter has taken over.

**Cause.** An acknowledged record never changes.

**Not fixed.** These were weighed on paper, and none was built.

| Way | Why not |
|---|---|
| Mask old lines when they are read | A record does not say whether its file was under `--no-secrets-in`, so lines that were kept on purpose would go too. The text is in the key, by which derivations cite it. Exports would no longer be what was acknowledged, and disks and backups would keep the secret |
| Rewrite them in a migration | The same, but for good. Replicas also compare their bytes, so a rolling upgrade would find them in conflict |
| Let an operator name the records to erase | It is the one sound way, since only a person knows which are secrets. It is a new command and a new protocol among the nodes, and so a feature |

Even that would not reach the exports, backups and evidence that were already made, so the secret has to be changed in any case.

**Test.** `checks/known-bugs/K23-stored-secret-stays.py` still shows it.

**Short of a feature, nothing ends it.** Retention does not: config lines [stay for good](../../docs/storage.md#changes-that-stay), even removed ones. Restating the device does not, as the script shows.
What works today is a new cluster. The script's export of 9 lines, with the secret replaced by a text editor, was taken whole by `record -`, and the new cluster's export lacked the secret.
That is a migration: every device has to be copied, and citations of the edited keys have to be edited too, which was not tried.
