# W6606: a switch's name meant a rack that came after the window

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A switch lost its rack in the window, and was later given another. `why` by its name was about the new rack, and said "no fault".

**Cause.** `RackNames` fell back on today's inventory, as in [W6354](W6354-later-move-changes-a-past-window.md).

**Fix.** A switch means the last rack that it had in the window, or else its first one after it, unless the window has that rack elsewhere. `trace --at` goes by its time too.

**Test.** `RackNamesTest`.
