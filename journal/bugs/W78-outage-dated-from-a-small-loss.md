# W78: an outage that was rolled out was dated from an earlier small loss

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deny reached two spines 15 ms apart. The outage was listed as beginning with a quarantine ten minutes earlier.

**Cause.** The quarantine's leak lasted until the second spine had the deny, so it counted as part of the outage.

**Fix.** That of [W68](W68-total-outage-shrinks-to-half.md): an outage begins when the share rises.

**Test.** `SpellsTest.anOutageThatIsRolledOutIsNotDatedFromTheLossThatItHides`. It was written after the fix, and not seen to fail.

**Cost.** None.
