# W9030: `check --diff` passed changes that it had not read

**Found by** a model that gave it what git and diff really print, on `lab frr`.

| Input | Cause | The rule now |
|---|---|---|
| Nothing, as when `git diff` fails | Blank text was a patch of no files | Refused, also as JSON Lines and over HTTP. A patch that edits only comments still passes |
| `diff -ru` with "Only in" | JGit skips whatever it does not know | Every line belongs to a file or a hunk, or is a known title. Only git's commits may have text between files |
| A merge's combined diff | The first parent's column was read alone | Refused, and so is any `Merge:` header |
| `end` above three comment lines | Only the hunk's last line was compared | Both sides are read between the recorded lines, and the lines below must mean the same |
| `staging/leaf-4.conf`, `.old/leaf-4.conf` | Folders were stripped until a watched name was left | The folders that both sides name are part of the name |

Reading the code for more of the kind gave three: `--word-diff`, whose hunks can look like pure context; `git diff -D`, a deletion with no hunk; and a new file under a watched name.

**Options.** A list of the phrases that diff prints ("Only in", "Binary files") fails in any other language, so the rule is the reverse. For `end`, comparing the reader's section after the hunk was the first plan. It fails where the hunk has only comments for context, since it is then read as outside any section.

**The price.** A repository that keeps the watched folder in `net/` must now use `git diff --relative`. Without it the answer is incomplete, and the command says why. Keeping the fallback with a warning would have left a false "would lose packets".

Lines such as `exit` are not recorded, so the lines below a hunk are read without them. The first fix therefore missed a `network` line right after another family's `exit-address-family`. Where the lines below do not read as recorded, a hunk that adds or removes a closing line is now refused.

**Tests.** `ConfigPatchTest`.
