# C6732: a running agent ignored a map that was copied into its folder

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** All the nodes that it knew had been replaced, and the documented remedy took a restart.

**Cause.** It read `map.json` once.

**Fix.** While no node answers, it reads the file every two seconds, on a thread of its own.

**Test.** `AgentOverSocketsTest.aMapThatIsCopiedIntoTheFolderIsFollowedOnceNoNodeAnswers`.

**Cost.** None while a node answers.
