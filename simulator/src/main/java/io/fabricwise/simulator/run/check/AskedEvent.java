package io.fabricwise.simulator.run.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import org.jspecify.annotations.Nullable;

/** For the JDK's flight recorder: how one of a run's questions went. */
@Name("fabricwise.Asked")
@StackTrace(false)
final class AskedEvent extends Event {
  String id = "";
  double at;
  int src;
  int dst;
  boolean givesWindow;
  double waitMillis;
  String grade = "";
  String reason = "";

  /** The error, or the answer without its proof. Empty if the answer was right. */
  String said = "";

  static void record(Asked asked, @Nullable JsonNode answer) {
    var event = new AskedEvent();
    if (!event.isEnabled()) {
      return;
    }
    var question = asked.asking().question();
    event.id = question.id();
    event.at = question.at();
    event.src = question.src();
    event.dst = question.dst();
    event.givesWindow = asked.asking().givesWindow();
    event.waitMillis = asked.waitMillis();
    event.grade = asked.score().grade().name();
    event.reason = asked.score().reason();
    event.said = asked.error();
    if (answer instanceof ObjectNode whole && !asked.score().right()) {
      event.said = whole.objectNode().<ObjectNode>setAll(whole).without("vertices").toString();
    }
    event.commit();
  }
}
