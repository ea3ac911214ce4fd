package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.hosts.Codec;

/** A tuple that has been recorded as there or gone, on its way to the rules. */
public record Fact(String device, Tuple tuple, RecordId id, boolean present) {
  public static final Codec<Fact> CODEC =
      new Codec<>(
          (out, fact) -> {
            out.text(fact.device);
            out.tuple(fact.tuple);
            Codec.ID.write(out, fact.id);
            Codec.TRUTH.write(out, fact.present);
          },
          in -> new Fact(in.text(), in.tuple(), Codec.ID.read(in), Codec.TRUTH.read(in)));

  public static Fact insert(Network network, String device, Tuple tuple, Source source) {
    return new Fact(device, tuple, network.log(device).insert(tuple, source), true);
  }

  public static Fact delete(Network network, String device, Tuple tuple, Source source) {
    return new Fact(device, tuple, network.log(device).delete(tuple, source), false);
  }
}
