# C9005: `impact` timed out on a pair that had flapped 300 times

**Found by** a model testing the lists' limits. The request ended with status 503 after 60 s.

**Cause.** The time was looked at only between pairs, and each of this pair's 301 spells needs a search. Each search also stepped back through the line's versions, and found every one by comparing it with all the others. That was five sixths of the time.

**Fix.** The time is looked at before each search, the latest spell first. A version is found by its id. The script's list is now complete after 7.8 s, on a busy machine with only the first compiler.

**Test.** `LossSearchTest.theSpellsOfOnePairAreNotSearchedOnceTheTimeIsUp`.
