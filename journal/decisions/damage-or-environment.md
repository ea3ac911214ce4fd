# Telling damage from a bad environment

## The problem

With RocksDB's `CURRENT` deleted, a one-node cluster made a new database, and its second start deleted every table. With a low limit on open files, a sound store
counted as damaged and could be set aside.

## Which errors are damage

While it opens, RocksDB reports any failure to read a table as `Corruption`, with the system's error inside the text. And every failed read counted as damage.

| Option | |
|---|---|
| List the errors that are not damage | One that nobody thought of, or in another language, would cost a store |
| List those that are | Chosen: a bad checksum, a file that is not there, an I/O error on a read. Anything else stops the node or fails the read, and changes nothing |

The system's words are used only to choose the advice. RocksDB now also keeps to a quarter of the limit on open files; it used to ask for 4,096 whatever the limit was.

## Missing files

The test deletes each file of a store in turn, and starts twice. Besides `CURRENT`, that and the thinking for it found:

| Lacking | What happened | Now |
|---|---|---|
| All of `state/` | An empty store | A database is made only where there is no table and no journal |
| The end of the `MANIFEST` | RocksDB takes it for a torn write, goes back, and deletes the later tables | A sole copy is first opened read-only, and its checkpoint compared with the journal |
| The journal's last file | Nothing showed it | An empty file names it. It needs no sync, since an older name is still true |
| The end of the journal's last write | It passed for a torn write, and a sole copy lost acknowledged records with a warning | `SYNCED` is overwritten after each sync. It needs no sync either. A second sync would double each wait, and an empty frame after each write would have to be cut off at each new file |
| The oldest file of packets | They counted as expired | They are mended |

A node with peers still sets such a store aside and is refilled, and still catches up past a hole in its journal. Only a sole copy refuses, since there a person may yet put the
file back. `CURRENT` could be guessed from the newest `MANIFEST`, but a crash can leave a newer one half written, so that is left to the person too.

A flipped bit in a sole copy's journal was at first only logged, though it costs every later record of the streams that it touched. It is now refused as a missing file is, for the
price of reading the journal twice at a start. Damage before the checkpoint is let through, since no replay needs it. Damage in the last write cannot be told from a power cut.
