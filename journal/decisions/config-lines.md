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
