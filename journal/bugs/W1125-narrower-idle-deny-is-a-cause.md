# W1125: of two idle denies under a wider fault, the narrower is a confirmed cause

**Found by** a model testing the fixes of overlapping faults. It is what W1080's fix left.

**Cause.** A part of a loss can be unused only if somebody uses some of the whole, and `Outages.useOfPart` took the part's own classes for the whole.
The narrow deny had cut out a class of just its headers, so it was never unused. The first guess, that the branches were cut differently, was wrong.

**Fix.** The whole is also the loss whose causes are sought, however it is divided into classes.

**Test.** `MixedFiltersTest.neitherOfTwoIdleDeniesUnderAWiderFaultIsACause`.

**Cost.** None.
