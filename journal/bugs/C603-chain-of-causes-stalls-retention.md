# C603: one long chain of causes held up retention everywhere

**Found by** a model testing the sweeps and the store.

**How it showed.** An app derived each of 100,000 versions from the one before. Nothing was swept on any device for 150 s.

**Cause.** The mark took a round of calls for each link, and each citation by key a round with the replicas.

**Fix.** After eight rounds a node follows the causes that it holds before it replies. It checks each device with its peers once in a call, and then reads its own copy (`CertainReads`).

**Tests.** `SweptAnswersTest.aLongChainOfCausesIsKeptInAFewCalls`, by id and by key.

**Cost.** A long chain is read twice.

**What failed, and what is left.** Following from the first round was rejected on paper, since every call would read the common ancestors again. A chain whose links alternate between devices that share no node still takes a round for each.
