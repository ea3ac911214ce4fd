package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.hosts.Codec;
import java.util.List;
import java.util.stream.Stream;

/** One firing whose head is on a switch. The causes end with the tuple of the app's rule. */
public record TableChange(
    String app, String rule, int device, Tuple tuple, List<RecordId> causes, boolean install) {
  private static final Codec<List<RecordId>> CAUSES = Codec.ID.list();
  static final Codec<TableChange> CODEC =
      new Codec<>(
          (out, change) -> {
            out.text(change.app);
            out.text(change.rule);
            out.unsigned(change.device);
            out.tuple(change.tuple);
            CAUSES.write(out, change.causes);
            Codec.TRUTH.write(out, change.install);
          },
          in ->
              new TableChange(
                  in.text(),
                  in.text(),
                  (int) in.unsigned(),
                  in.tuple(),
                  CAUSES.read(in),
                  Codec.TRUTH.read(in)));

  /** The same change, set off by something else. */
  TableChange after(RecordId trigger) {
    List<RecordId> all = Stream.concat(Stream.of(trigger), causes.stream()).distinct().toList();
    return new TableChange(app, rule, device, tuple, all, install);
  }

  /** A place in a switch's tables. */
  public record Entry(int device, Tuple.Key key) {}

  public Entry entry() {
    return new Entry(device, tuple.key());
  }

  public boolean isComputedRoute() {
    return is(Relations.ROUTE) && tuple.text("table").equals("main");
  }

  public boolean is(String relation) {
    return tuple.relation().equals(relation);
  }
}
