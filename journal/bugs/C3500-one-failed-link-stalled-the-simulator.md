# C3500: one failed link put the simulator's traffic 12 s behind

**Found by** a run of oncall.yaml at half load. Traffic kept up until the link of `tor-3000` failed at second 170. Then the senders ran `followPrecedent`, and waited for the locks of aggs and spines.

A ToR that lacks a link gets an ECMP group of its own, on every switch. A switch forgot all its classes whenever a group went from empty to filled, so the whole fabric had to learn its millions of classes again.
Their templates were already recorded, so nearly all of that work gave the recorders nothing. No record or answer was wrong.

**Fix.** A group notes whether the rules have ever found it empty. Only then can a class rest on that, and only then does its first member retire the switch's classes.
A group that empties, as when the link is repaired, retires only the classes that go by it.

**Tests.** `TemplatesEqualNaiveCaptureTest.aGroupThatComesOrGoesLeavesTheOtherGroupsClasses`, and the properties beside it, which add and remove members at random.
