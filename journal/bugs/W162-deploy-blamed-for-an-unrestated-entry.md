# W162: a harmless deploy was blamed for an entry that was not restated

**Found by** a model that restarted the devices of `checks/promise-check`'s fabric at random, in one process, and let changes reach switches while they were unheard.

**How it showed.** A route's removal was on its way when its switch went unheard. With an app that declares no rules, a complete answer named the app's last deploy, from during the gap or before it.

**Cause.** Only inputs that changed in the gap counted as reasons, and a deploy in it came next. A removal with no reason at all cites no new input, which is how a deploy's work is recognised.

**Fix.** Without a declared rule, a deploy is a reason only if all the entry's inputs still hold. A removal with no reason is no version's work.

**Test.** `CausesAcrossRestartsTest.aRemovalThatWasStillOnItsWayAtARestartIsNotBlamedOnADeploy`, seen to fail first.

**Cost.** Such an answer names the entry and is incomplete (`gap`). The earlier removal is not named: an entry may outlive an input that it never needed.
