# S662: spool files could be read by every user

**Found by** a model testing the agent and the clients.

**How it showed.** In a folder that already existed with mode 755, they had 644, with configuration in the clear.

**Cause.** Only a new folder was made private, and the files took the umask.

**Fix.** `PrivateFiles.ensure` creates each with mode 600, and narrows those that an earlier release left.

**Test.** `SpoolDamageTest.onlyItsOwnerCanReadASpool`.

**Cost.** Two users can no longer take turns with one spool.
