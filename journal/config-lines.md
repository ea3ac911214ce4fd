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
