package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.List;
import java.util.Map;

/** What the tests of filters share: an allow-list at rack 2, and the packets that it drops. */
abstract class FilterCase extends CauseCase {
  static final String FILTERS =
      """
      relation filter(name: text | priority: int, port: int, action: text).
      place: acl(@"tor-2", N, R, 0.0.0.0/0, 10.0.2.0/24, P, A) :- filter(@"config", N, R, P, A).
      """;

  FilterCase() {}

  FilterCase(TinyFabric fabric) {
    super(fabric);
  }

  static Tuple filter(String name, int priority, int port, String action) {
    return Tuple.of(
        "filter",
        Map.of("name", name),
        Map.of("priority", priority, "port", port, "action", action));
  }

  static Tuple permit(String name, int port) {
    return filter(name, 600, port, "permit");
  }

  /** Returns the default deny. */
  static RecordId allowTheWeb(RuleApp app, double seconds) {
    app.put(seconds, permit("https", 443));
    app.put(seconds, permit("http", 80));
    return app.put(seconds, filter("default", 1, 0, "deny"));
  }

  RecordId shut(double seconds, String device, int port) {
    RecordId line = fabric.at(seconds).addLine(100 + port);
    Map<String, Object> key =
        Map.of(
            "name", "p" + port, "priority", 5, "src", Prefix.ANY_V4, "dst", rack(2), "port", port);
    fabric.derive(device, Tuple.of("acl", key, Map.of("action", "deny")), line);
    return line;
  }

  void drop(String device, int from, int to, long ofAThousand) {
    for (int second = from; second < to; second++) {
      fabric.traffic(second, 1_000, 1_000 - ofAThousand);
      if (ofAThousand > 0) {
        fabric.count(device, second, Outcome.ACL_DENY, ofAThousand);
      }
    }
  }

  /** Tor-2 records one denied packet for a port in each of these seconds. */
  void recordDenied(int port, int from, int to) {
    Header header = new Header(rack(0).host(1), rack(2).host(2), 6, 999, port);
    record("tor-2", header, Outcome.ACL_DENY, from, to);
  }

  void record(String device, Header header, Outcome outcome, int from, int to) {
    Flow flow =
        new Flow(
            TinyFabric.PAIR,
            header,
            List.of(new Hop(new RecordId(device, 1, 1), List.of())),
            outcome);
    for (int second = from; second < to; second++) {
      fabric.history.addPacket(
          new Packet(
              new PacketId(device, 1, second, 0), TinyFabric.micros(second + 0.5), 66, 1, flow));
    }
  }

  LossList impact(RecordId change, double since) {
    return new Diagnoser()
        .lossSearch(fabric.through(110), fabric.history.devices())
        .impact(change.toString(), instant(since), instant(100), 100);
  }
}
