# W741: `packets` with any filter keeps only one pair of prefixes

Found by a model testing the answers and lists. On dual-stack racks, `--port 443` listed none of 720 denied IPv6 packets, and `why` named only the healthy prefix in `context.only`.

**Cause.** Both took the latest flow class for the whole question. **Fix.** They use the union of its classes' headers, at no cost.

**Test.** `SeveralPrefixesTest.aQuestionAboutAPortIsAboutEveryPrefix`.
