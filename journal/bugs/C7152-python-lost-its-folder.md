# C7152: after `os.chdir`, Python never connected again

**Found by** a model that tried to break the writers' fixes. It was never released.

**How it showed.** Every connection after the first failed for want of `ca.pem`.

**Cause.** The fix of C6152 read the folder again by a relative path, and gave up if it could not.

**Fix.** The path is absolute, and the last credential that was read serves if the folder cannot be.

**Test.** `ReachTest.test_the_folder_is_found_after_a_chdir_and_not_needed_once_it_is_gone`.

**Cost.** None.
