# A manual of 30,000 words

## The problem

At f3c83a8 the manual had 78,000 words, and the changelog 11,000. Each fixed bug had added its exception to a table, so pages listed cases before they
explained the idea. One cell of answers.md, for `trigger`, had 150 words. A review found that a newcomer could not read it.

## Options

| Option | Outcome |
|---|---|
| Take the shorter manual of 0250e296 (36,000 words) | It describes code that was not kept, and got short by packing sentences tighter |
| Merge the pages into ten chapters | Error messages, alerts, tests and the journal name the files, and so do installed releases |
| Delete the exceptions | Diagnosis and its judge must agree on them, and some are written down nowhere else |
| **Keep the files, write each page again from its task, and put each exception beside the decision that made it** | Chosen |

## What stays in the manual

A fact stays if a user acts on it: a command, an option, a format, a limit that can be met, a promise, or the next step after an error.
A rule that only decides whether a rare answer is incomplete goes, since the answer itself names the reason. So do timers and sizes that nobody can set.
Those are in the decision files, under "As of f3c83a8". Ten files already had such a section from 0250e296, which had gone stale; they were replaced.
The simulated apps' page is gone, since no scenario needs more than their names.

The changelog had a section for each of three untagged commits between the releases. A user of 0.1.0 had to apply them in turn, and some steps undid others:
FPM got a relay, and was then removed. It now has one list from ca6e27d and one from anything earlier. The lists of changed wire fields went with those sections, and are in the history.

## The cost

The exact rules now name a commit, and nothing keeps them current. The tests are the authority. The archive has no journal, so there the links to it lead nowhere.
