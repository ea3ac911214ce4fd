package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;

import io.fabricwise.diagnosis.trace.Endpoint;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.AddressSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Gives a {@link TinyFabric} enough spines between racks 0 and 2 for them to form classes. */
final class WideFabric {
  static final int SPINES = 14;

  private WideFabric() {}

  static void widen(TinyFabric fabric, RecordId line) {
    for (int plane = 0; plane < 2; plane++) {
      for (int i = 2; i < SPINES; i++) {
        String spine = "spine-" + plane + "-" + i;
        for (int pod = 0; pod < 2; pod++) {
          connect(fabric, spine, "agg-" + pod + "-" + plane);
          fabric.install(spine, 2 * pod, line);
          fabric.derive("agg-" + (1 - pod) + "-" + plane, member(2 * pod, spine), line);
        }
      }
    }
  }

  static void connect(TinyFabric fabric, String one, String other) {
    fabric.insert(one, link(other), Source.INVENTORY);
    fabric.insert(other, link(one), Source.INVENTORY);
  }

  static Tuple link(String peer) {
    return Tuple.of("link", Map.of("peer", peer), Map.of());
  }

  /** A switch's agent is back after a gap, and records again the tuples that pass a test. */
  static void restate(TinyFabric fabric, String device, double since, Predicate<Tuple> kept) {
    List<StateRecord> all = fabric.history.export(device);
    Map<Tuple.Key, StateRecord> held = new LinkedHashMap<>();
    all.stream()
        .filter(it -> it.id().incarnation() == all.getLast().id().incarnation())
        .forEach(it -> held.put(it.tuple().key(), it));
    fabric.restart(device, since);
    for (StateRecord it : held.values()) {
      if (it.op().adds() && kept.test(it.tuple())) {
        fabric.add(device, it.op(), it.tuple(), it.source(), it.causes().toArray(Cause[]::new));
      }
    }
    fabric.add(device, Op.RESTATED, Gaps.RESTATED, null);
  }

  static Endpoint endpoint(int rack) {
    return new Endpoint(
        AddressSet.of(rack(rack)),
        List.of(),
        List.of(Endpoint.Attachment.to("tor-" + rack)),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }
}
