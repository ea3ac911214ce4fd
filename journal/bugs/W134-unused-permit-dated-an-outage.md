# W134: an unused permit that went earlier was a cause, and dated the outage

**Found by** a model testing the answers.

**How it showed.** An unused permit went, and 100 s later one in use. Both were confirmed, from the first.

**Cause.** Both ports were one spell, and the drops were compared with those before the first.

**Fix.** If the drops did not rise as the first ports were shut, and did with later ones, the first join the standing loss. That is the answer which a window between the two already gave.

**Tests.** `AllowListEditsTest.anUnusedPermitThatWentEarlierDoesNotDateAnOutage`, seen to fail without the fix.

**Cost.** An unused permit that goes after the guilty one, in the same window, is still named beside it.
