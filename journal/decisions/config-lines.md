# What makes two config lines the same

## Problem

A line that only moved must not be blamed, an edit should be undone as one change, and no secret may be
recorded, since nothing recorded can be taken back.

## Identity

| Key | Outcome |
|---|---|
| File and line number | One insertion changes every line below it |
| The text | `shutdown` under two interfaces is one line |
| The text, under its less indented headings | Kept for files of unknown syntax |
| What the line sets, such as a prefix-list's name and `seq` | Kept where a dialect knows it. An edit then replaces the tuple, and undoing restores the old value |

These were weighed on paper. A moved line keeps its old number, which is right for the revision shown
beside it. Recording it again would cost a record for every line below each insertion.

Git is read with JGit, a commit at a time, so that a removal has the author who made it. Blame gives the
revision of the lines at first contact. A folder is polled and not watched, since notifications fail on
network file systems and say nothing of when a save is finished.

## Secrets

Masking only the word after a keyword fails on `password 7 SECRET` and its many relatives, so the rest of
the line goes. Masking comes before parsing, so no dialect can leak what it never saw. The price is that a
route-map named `DENY-KEY` would lose its meaning, so names after a few known words are exempt. A hash
would show that a password changed, but short passwords can be found from their hashes.

### A list of keywords is never finished

That list let through `bindpw X`, `ipmitool -P X`, `smux peer OID X`, `proxy -c X` and `phash X`, the last 23 times in
698 public configuration files. Each new keyword repairs one line, and the next miss is again a leak that cannot be taken back.

| Rule for a line that no dialect understands | Outcome |
|---|---|
| More keywords | A miss leaks |
| Mask words that look random | `swordfish` and `20270104` do not |
| Keep the first word only | Safe, but `no ip forwarding` and `neighbor X maximum-prefix 1` are the lines that an engineer needs beside an unexplained loss |
| Keep known network words wherever they stand | `bindpw network` leaks |
| **Keep the line as far as it is made of known words, and after that only addresses** | Kept. A miss hides some text |

At first an unknown first word was kept too, if it looked like a command: letters in one case, with something after them. But `swordfish admin` in a
list of logins looks just so. Now no word is kept for its looks. Commands have a list of their own, since a number after a network word is kept, and one after `bindpw` must not be.

Masked lines look alike, yet an edit to one must be a change:

| How | Outcome |
|---|---|
| A hash, salted or not, in the record | A reader can test guesses |
| Number the copies in memory, and record a removal and an insertion of the same tuple | Nothing is derived from the secret. But an edit while the adapter is down is never seen, and to any comparison of two times nothing changed |
| **An HMAC whose key stays on the adapter's host** | Kept. A lost key makes masked lines look new once, right after a gap |

These were weighed on paper. The price was then measured on the 2,120 configuration files in Batfish's tests: of 53,830 lines, the
keywords masked a part of 2%, and the first vocabulary a part of 57%. Most were sections of Junos and PAN-OS, of which the commonest were then added.

A file that is not UTF-8 could be left out whole. But one Latin-1 `description` would then record the removal of every line
of a router that still runs them all. Only the unreadable word is masked.

## The exact rules

As of f3c83a8.

| Source | Follows | Revision | Author |
|---|---|---|---|
| The top of a git repository, bare or not | The commits of `HEAD`, or of `--branch NAME`. It never fetches | The commit that wrote or removed the line | That commit's author. A line that comes under a new heading is that commit's too, or nobody's if the adapter did not see that commit come. Nobody where the history does not say, as after a forced push or beyond a shallow clone's depth |
| Any other folder, or a repository with `--uncommitted` | The files on disk, once they have been still for 50 ms, or empty for a second. One that is never still is read as far as its last whole line, while it only grows | The time of saving | The file's owner |

A repository with SHA-256 names is refused: follow its checkout with `--uncommitted`. In a partial clone, the followed commit must be checked out.

It looks ten times a second, dates an edit by when it was written, and marks its device complete only through its last look.

Links are followed, also the watched path itself. In git, a submodule or a link that leads out of the repository is recorded as one line that
names its target, with a warning; `--uncommitted` follows those too. Hidden files, backups (`~`, `.bak`, `.orig`, `.sav`, `.swp`, `.tmp`) and binary or UTF-16 files are
left out; if a recorded file becomes one, that is a gap and no removal. Text is read as UTF-8: a word with other bytes, as in Latin-1, is masked with a warning.
A line ends at LF, or at a CR that is not next to one. A record shows 4,096 characters of a line, and a file may have 64 MiB. An edit of what is masked or cut off is still a change.

A line whose number changes with the lines above it is no change, and keeps the number that it had in its own revision. An
edit is a removal and an insertion, and so is a move past other lines under the same headings. Further copies of a line have the key field `copy`,
from 2 on. Headings beyond the eighth are joined into one.

`line_shifts(file, part)` says where lines stand now, for `/v1/lines` and the page. Each `[first, last, lines]` of its `shifts` says that the lines which this
incarnation recorded from seq `first` to `last` are that many further down. If two lines still have one number, the listing is incomplete.

The first reading of a source ends in the tuple `first_look`. The lines before it may be of any age, so `changes` leaves them out.

### What is masked

A line that the adapter does not understand keeps no argument that could be a secret. For `adapter config`, that is every line.
It is kept as far as it consists of [network words](../../adapters/src/main/resources/io/fabricwise/adapters/config/vocabulary.txt),
their numbers, and the names of things such as interfaces and route-maps. From the first other word on, only IP addresses are kept.
A first word is also kept if it is a [known command](../../adapters/src/main/resources/io/fabricwise/adapters/config/commands.txt).
A name, or a number of over three digits, is kept only after a lower-case word that takes one in a command, or as the value of a
[known setting](../../adapters/src/main/resources/io/fabricwise/adapters/config/settings.txt). The word after `set` or `export` counts as a setting.
Neither is kept in a table's row, inside XML tags, or under a heading or `[section]` that has a masked word.
Of a line that is understood, a comment or a shutdown message is masked.

`--no-secrets-in 'acl/*.conf'` turns this off for the files that match. It can be given several times.
There a word for a secret counts in any part of any word, unless a command has introduced a name, as in `acl PRIV_NETS`.
The stricter masking stays on for a table whose header names a secret, and for the lines beside a setting that does, as `name: DB_PASSWORD` does.

In every file, and before any line is parsed, the rest of a line also becomes `<masked>` after:

| What | Examples |
|---|---|
| A word for a secret, in any case, or in any part of a setting's name | `password`, `secret`, `key`, `key-string`, `psk`, `API_KEY_PROD`, `authentication`, `auth`, `cipher`, `priv`, `md5` |
| An SNMP community or user | `community`, `rocommunity`, `com2sec`, `trap2sink`, `createUser`, `snmp-server host ADDRESS` |
| The start of a hash, a URL's user, or a command that takes one | `$6$`, `https://ops@`, `curl -u`, `snmpwalk` |
| The start of what looks like a key | 32 or more characters of hex or base64 |

PEM, SSH2 and OpenVPN keys, values that go on below such a word (by their indent, quotes, brackets, tags, here-document or backslash, for up to 1,000 lines), sections such as `[passwords.prod]` with the sections indented under them, and files with names like `secrets.yml`, `passwd`, `vault_pass.txt`, `tls.key` or `secrets (1).yml` are masked whole. BGP communities are not (after `set community`, write `65000:1` and not one number), nor is the
name of a route-map, prefix-list, peer group or interface, nor an FRR command or flow that its adapter understands.
A line that is already recorded stays as it is when an edit of another would mask it, until the adapter starts again.
