# A store without CURRENT, or with a short MANIFEST, lost its tables

**Found by** a model reviewing release 0.1.0.

**How it showed.** A one-node cluster whose `CURRENT` was deleted, or whose `MANIFEST` had lost 100 bytes, deleted sound tables and served on. A low
limit on open files counted as damage.

**Cause.** RocksDB was opened with `createIfMissing`, and takes a short `MANIFEST` for a torn write: it goes back a checkpoint and deletes the later
tables.

**Fix.** [damage-or-environment.md](../decisions/damage-or-environment.md) has the first part, which covered a sole copy. A node with peers still let RocksDB
delete the tables, and relied on the others, who may have been copied by the same faulty tool. Every used store is now opened read-only first. If its
checkpoint needs a part of the journal that has been let go, it is refused or set aside, with all its files.

**Tests.** `MissingFileTest`, and there `aStoreWithPeersKeepsItsTablesTooWhenItsManifestIsCutShort`.

**Cost.** One more read-only open at each start (not measured). A node with peers that lacks its oldest journal file is now refilled whole, since the
two cannot be told apart.
