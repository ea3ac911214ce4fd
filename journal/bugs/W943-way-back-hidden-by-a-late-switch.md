# W943: a switch that is behind hides a broken way back, in a complete `no_fault`

Suspected by a model reviewing the code's structure. Any lack on the way back dropped its loss without a word.

**Fix.** The loss is given, and the answer names what it lacks. A way back that shows no loss still waits for nothing.

**Test.** `UnheardSwitchesTest.aBrokenWayBackIsNotHiddenByASwitchThatIsBehind`.
