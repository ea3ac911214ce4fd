# W6150: `check` missed the router behind a link

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. One spine's file was a symbolic link to the other's. A deny added to it passed, and then cut a rack off.

**Cause.** The patch was laid over the one name that it gave.

**Fix.** The watcher records which files are links (`file_link`), and the patch is laid over every name.

**Test.** `CheckDiffTest.aFileIsCheckedUnderEachOfItsNames`, `FolderSourceTest`, `GitSourceTest`.

**Cost.** One more relation. A node of 0.2.0 does not know it, so nodes are upgraded before the command.
