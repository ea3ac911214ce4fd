# W156: a removed permit was `never_worked` once a wider one had mended it

**Found by** a model testing the answers.

**How it showed.** The window began in the outage. The answer named the default deny alone.

**Cause.** The spell was all that the new permit opened, most of which had never worked.

**Fix.** [W165](W165-removal-lost-in-the-default-deny.md)'s search names the removal.

**Tests.** `MixedFiltersTest.aRemovalIsNamedOnceAWiderPermitHasMendedIt`, seen to fail without the fix.

**Cost.** The spell's `began` is still that of the ports which never worked.
