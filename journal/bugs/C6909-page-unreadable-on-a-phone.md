# C6909: Browse could not be read at 600 px or less

**Found by** a model that used the page as an on-call engineer would.

**How it showed.** Cells wrapped away from their heads, and an opened entry had no width. Parts of an answer ran off the screen.

**Cause.** Rows became wrapping flex boxes, in which the rule that keeps an opened entry from widening its table made it 0 wide.

**Fix.** On a narrow screen each cell is a line with its head beside it, and an answer's facts are stacked.

**Test.** `limits.spec.ts`, under this id. It looks for anything past the screen's edge at 360 and 600 px.

**Cost.** Tables are longer on a phone.
