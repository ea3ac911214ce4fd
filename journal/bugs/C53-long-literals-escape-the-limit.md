# C53: a rule with long literals escaped the limit on steps

**Found by** a model testing the answers.

**How it showed.** A rule matched texts of 10,000 and 30,000 characters inside a `range`. `why` got a 503 with no JSON after 60 s, and the node then kept a core busy.

**Cause.** `ExpressionCost` counted only variables, each once, and a list by its length. So each match was one step, and the time is checked every thousand.

**Fix.** It counts literals, every use of a variable, and the texts inside lists. A request that times out gets an error in JSON, like any other.

**Test.** `EndlessRulesTest.soIsOneThatMatchesLongLiteralsAgainAndAgain`, not run without the fix. The error's form has no test.

**Cost.** Rules over long lists of long texts reach the limit sooner. Sizing a list walks it; not measured.
