package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An undeclared bug's entry gets another priority, and so another key, from a later version. */
class RenumberedBugTest extends CauseCase {
  @Test
  void theVersionThatFirstBrokeTheRuleKeepsTheBlame() {
    String idle = BLOCKING.replace("\"config\", _", "\"config\", \"none\"");
    RuleApp app = new RuleApp(fabric, idle);
    RecordId line = app.put(1, line("block", "b"));
    RecordId bug = app.deploy(10, "1.1", idle);
    fabric.by("place").derive("tor-2", deny(500), bug, line);
    renumber(app.deploy(20, "1.2", idle.replace("500", "600")), line, 500);
    renumber(app.deploy(30, "1.3", idle.replace("500", "700")), line, 600);

    assertComplete(why(), JOINT, line, bug);
  }

  @Test
  void soDoesThatOfAnAppWithoutRules() {
    RecordId line = fabric.at(1).addLine(50);
    RecordId bug = deploy(10, "1.1");
    fabric.derive("tor-2", deny(500), bug, line);
    renumber(deploy(20, "1.2"), line, 500);
    renumber(deploy(30, "1.3"), line, 600);

    assertComplete(why(), JOINT, line, bug);
  }

  @Test
  void renumberingABadLinesEntryIsNoBug() {
    RecordId line = fabric.at(1).addLine(50);
    fabric.derive("tor-2", deny(500), line);
    renumber(deploy(20, "1.1"), line, 500);
    renumber(deploy(30, "1.2"), line, 600);

    assertComplete(why(), SINGLE, line);
  }

  private void renumber(RecordId deploy, RecordId line, int from) {
    fabric.by("place").derive("tor-2", deny(from + 100), deploy, line);
    fabric.underive("tor-2", deny(from), deploy);
  }

  private RecordId deploy(double at, String version) {
    Tuple deploy = Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", version));
    return fabric.at(at).insert("app", deploy, new Source.Deploy("routing", version));
  }

  private static Tuple deny(int priority) {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    Map<String, Value> key = deny.keyFields();
    key.put("priority", Value.of(priority));
    return Tuple.of("acl", key, deny.valueFields());
  }
}
