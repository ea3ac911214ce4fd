# Authors and dates that the repository did not give (N97, N101)

**The rule: say of a line only what its history shows.**

- **A shallow clone.** Blame gives the oldest commit every line that is older than the clone's history, so a deny was put down to whoever had edited another
  file last. That commit now writes nothing: the line has a revision and no author.
- **The first reading.** Lines are recorded at the time of reading, so a line of 2025 was listed as its author's change of today.
- **SHA-256.** JGit cannot read such a repository, and the adapter said "Missing unknown" and a hash, and tried again for ever. It now refuses it, and names `--uncommitted`.

## Telling the first reading from a change

| Option | Why not |
|---|---|
| Date each line by its commit | The adapter would vouch for time that it did not watch, which was [L07](L07-vouching-for-unwatched-time.md) |
| Leave out whatever shares a device's first instant | A JSON feed's first line is often the very change that `why` names, and a complete list would lack it |
| Have every agent write `restated` in its first incarnation | It shifts every writer's ids, and cannot be told from the end of a gap |
| **The adapter ends its first reading with `first_look`** | Chosen. It costs one record, and one read for each device in a list. Lines that earlier releases recorded are still listed |

## Checked by a model that wrote none of it

Six adapters followed real clones, of depth 1 and 2, blobless, treeless and bare, through pulls of one and of three commits. None named a wrong author, and no first reading was listed as a change.

A partial clone lacks the files of the commits that a pull passes over, so each pull of several made a gap, and lost its removals' authors. Such a commit now joins the next step.
A bare one said "Missing unknown" for ever, as in N101, and now says what to do.
