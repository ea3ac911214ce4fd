# W104: of two removed permits above a default deny, neither was named

**Found by** a model testing the answers.

**How it showed.** One commit removed both permits. The complete answer confirmed the default deny as the single cause.

**Cause.** The search went on to sets only if no single undo ended the loss. The deny's did.

**Fix.** If no cause that was found began the loss, `WhatBeganIt` undoes the changes that did, each for the headers that it saves, until nothing is lost. They are named with the old line, as `each_sufficient`.

**Tests.** `AllowListTest.everyRemovedPermitIsNamedWithTheDeny`, seen to fail without the fix.

**Cost.** One replay for each such change and candidate.
