# C1256: a cluster folder's files and saved evidence had no checksum

**Found by** a model reviewing the stored formats.

**How it showed.** A flipped bit gave another id, map, revoked serial or recorded cause, without an error.

**Fix.** `BlankChecksum`.

| Where the checksum goes | Trouble |
|---|---|
| A new field, or `CheckedFile`'s envelope | Agents and commands of earlier releases read these very files, and refuse both |
| A file beside it | The two cannot be replaced at once. An earlier release that saves a newer map, or an operator who copies `map.json` as told, leaves a false alarm |
| **White space after the JSON** | Chosen. Whoever writes the JSON anew drops it. Damage to that line alone leaves sound contents |

**Tests.** `DamagedFolderTest`, which failed before, and `DemoTest` for evidence. `RollingUpgradeTest` now also starts the earlier release on an upgraded folder, and compares every file.

**Cost.** After an edit by hand the line must be deleted, as the error says. An existing file gains it only when it is next written, which `cluster.json` never is.

**Not done: exports.** `RecordingTest` holds an export to be byte for byte what was recorded, and people cut, join and correct such lines. A checksum in them would end the first and refuse the rest.
