# K39: W293 and T22 were closed by letting both answers pass

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) gave the lines, and its review lists what is still weak.

**W293.** A leak that ends at a failed part, and that another change ended first, passed under both verdicts. `Transients` now reruns without that change: it is a transient if rerouting then ends it within 5 s, and else a fault. `HardMomentsTest` passes, with W293's seed 77200103.

**T22, still weak.** The change below fails `JudgeTest.theBeginningOfOtherHeadersLossIsWrong`, and is not made. The scenario is `HALVES_IN_TURN`, with the default seed: a rack's lower half is discarded from second 1 to 5, and its upper half from 3 on. The answer has `began` 3 and a share of 0.5292, where the run lost 3,878 of 6,990 or 4,246 of 8,000. So it seems to count from second 5, when the other outage ended, though docs/answers.md says since the tables last changed this loss. It is exactly the count of seconds 6 to 11, and is now a case of [W1321](W1321-shares-where-faults-overlap.md).

```diff
diff --git a/simulator/src/main/java/io/fabricwise/simulator/generator/SpellCheck.java b/simulator/src/main/java/io/fabricwise/simulator/generator/SpellCheck.java
index 536da756..2acc052b 100644
--- a/simulator/src/main/java/io/fabricwise/simulator/generator/SpellCheck.java
+++ b/simulator/src/main/java/io/fabricwise/simulator/generator/SpellCheck.java
@@ -253,6 +253,3 @@ final class SpellCheck {
 
-  /**
-   * When these leaks last changed, and when others came or went since: those may have been a part
-   * of the same outage.
-   */
+  /** When these leaks last changed, and when other parts of the same outages came or went since. */
   private List<Double> lastChanges(double moment, Predicate<Leak> among) {
@@ -267,3 +264,20 @@ final class SpellCheck {
     } while (at > Seconds.INITIAL && shares(at, own, headers).equals(shares(moment, own, headers)));
-    return changes;
+    return changes.stream()
+        .filter(change -> change.equals(changes.getLast()) || concerns(change, moment, headers))
+        .toList();
+  }
+
+  /**
+   * Whether a change is to the loss of these headers, or of others that one step took with them.
+   */
+  private boolean concerns(double change, double moment, Set<Walk.Headers> headers) {
+    Set<Double> own = new HashSet<>();
+    headers.forEach(each -> own.addAll(timeline.outageBegunBy(each, moment)));
+    double before = Math.nextDown(change);
+    List<Way> was = timeline.lostAt(before, _ -> true);
+    List<Way> is = timeline.lostAt(change, _ -> true);
+    return Stream.concat(was.stream(), is.stream())
+        .filter(way -> was.contains(way) != is.contains(way))
+        .map(way -> timeline.outageBegunBy(way.headers(), was.contains(way) ? before : change))
+        .anyMatch(steps -> !Collections.disjoint(steps, own));
   }
```
