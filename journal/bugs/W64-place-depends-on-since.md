# W64: a spell's place and symptom depended on `--since`

**Found by** a model testing the core, which asked each question again from other starts.

**How it showed.** A spell that is over is described as it was before its repair. A window that began while the repair was spreading gave the remnant instead: a loop in place of a wrong rack, or another switch.

**Cause.** `Spell.ending` looked only at the window's phases.

**Fix.** If the repair was made before the window, the spell is diagnosed and described from a window that begins just before that (`Losses.withItsRepair`). The same holds for the spells in `context.earlier`.

An answer still depends on `--since` where one fault is older than the window and another is not: see [W04](W04-standing-deny.md).

**Test.** `ReroutingTest.aSpellThatIsOverIsShownAsItWasBeforeItsRepairWhereverTheWindowBegins`.

**Cost.** Such a window is traced twice; not measured.
