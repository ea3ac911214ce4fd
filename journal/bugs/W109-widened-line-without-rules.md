# Without rules, a repaired line that had been widened was blamed on the edit alone

**Found by** a model checking the promises.

**How it showed.** A discard route for a /26 was widened to the /24, and later removed. While the loss lasted both texts were named, and afterwards only the edit.

**Cause.** At the loss's last moment the app has recorded the removal and the switch has not. The replay saw that the first route had lost its input, and did not bring it back.
With rules, a late entry shows that a repair is on its way ([W74](W74-first-faulty-text-left-out.md)). Without them nothing is known to be late.

**Fix.** If the one cause is the edit of a line that has changed again since the loss began, and no failing path shows that, the loss is diagnosed just before it, under the same conditions as with rules.

Ignoring such a removal in the replay itself was considered. It would bring back a permit that was edited and removed long ago, and blame the edit.

**Tests.** `UndeclaredAppTest.bothTextsOfAWidenedLineAreStillNamedOnceItIsRemoved`. It was seen to fail without the fix.

**Cost.** A second search in that case. Not measured.
