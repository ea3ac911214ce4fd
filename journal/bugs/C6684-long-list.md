# C6684: `check` refused the diff that it asks for

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. One entry was added to 1,100 that had no numbers. The diff was made with -U1000, and the refusal said to use -U1000.

**Cause.** The hunk had to show the whole list.

**Fix.** A file's only hunk is read with the recorded rest of its lists.

**Test.** `ConfigPatchTest.aListThatAHunkShowsInPartIsReadWithItsRecordedRest`.

**Cost.** Two hunks that far apart in one such list are still refused.
