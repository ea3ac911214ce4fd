# W1125: of two idle denies under a wider fault, the narrower is a confirmed cause

**Found by** a model testing the fixes of overlapping faults. It is what W1080's fix left.

**Cause.** Not found. `ClassRetracer.isIdle` judges a branch, which may be cut differently when two such denies stand on one switch.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
