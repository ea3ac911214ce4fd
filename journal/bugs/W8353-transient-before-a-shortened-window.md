# W8353: a transient is listed from just before the window that the answer states (open)

**Found by** [the law of late data](../decisions/laws-of-why.md), on seed 83520195.

**How it shows.** Silent loss ended in the window's first second, so the answer's window begins at the next, 12.0. It still lists a true transient from 11.506 to 11.546. Asking about the stated window lists none.

**Cause.** By reading, `Losses` finds the transients before it moves the window's start. Late data has no part in it.

**A fix to try.** List only those that end after the new start. It was found too late for the pinned answers to be run again.

**Test.** `LawsTest.norIsATransientListedThatEndedBeforeTheWindowBegan` is expected to fail.
