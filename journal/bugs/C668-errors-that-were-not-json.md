# C668: some errors were not JSON

**Found by** a model testing the clients. An unescaped `%` and a wrong method got the HTTP library's plain text, and the docs lacked status 405.

**Cause.** The library answers those before any route is chosen.

**The fix.** `ProblemPages` renders every error of the library as a `Problem`. It costs nothing.

**Test.** `RepliesTest.aWrongRequestIsToldWhyInJson`.
