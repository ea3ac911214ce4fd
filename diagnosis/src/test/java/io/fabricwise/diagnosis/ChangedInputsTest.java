package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.ChangedInputs;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.model.Op;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replay has looked up an override of one rack on each of forty spines. */
class ChangedInputsTest {
  private static final List<String> SPINES = IntStream.range(0, 40).mapToObj(i -> "s" + i).toList();

  private final TinyFabric fabric = new TinyFabric();

  private static Tuple override(String spine, int rack) {
    return Tuple.of("override", Map.of("prefix", rack(rack), "switch", spine), Map.of());
  }

  private static Query lookup(String spine) {
    KeyFilter filter = KeyFilter.ALL.overlaps("prefix", rack(2)).where("switch", Value.of(spine));
    return new Query("app", "override", filter);
  }

  private Set<String> changedSince(int second) {
    BatchedReads reads = new BatchedReads(fabric.through(40));
    var inputs = new ChangedInputs(new RecordedState(reads, micros(30), null), Set.copyOf(SPINES));
    Set<String> changed = new HashSet<>();
    List<Query> lookups = SPINES.stream().map(ChangedInputsTest::lookup).toList();
    return reads.complete(
        () -> {
          inputs.each(
              lookups,
              micros(second),
              versions -> versions.forEach(it -> changed.add(it.tuple().text("switch"))));
          return changed;
        });
  }

  @Test
  void onlyKeysWithALaterVersionAreGiven() {
    fabric.at(5).insert("app", override("s1", 2), Source.INVENTORY);
    fabric.at(5).insert("app", override("s2", 2), Source.INVENTORY);
    fabric.at(15).insert("app", override("s3", 2), Source.INVENTORY);
    fabric.at(16).add("app", Op.DELETE, override("s2", 2), Source.INVENTORY);

    assertThat(changedSince(10)).containsExactlyInAnyOrder("s2", "s3");
    assertThat(changedSince(16)).isEmpty();
  }

  @Test
  void anotherRackASwitchOffTheWayAndALaterMomentDoNotCount() {
    fabric.at(15).insert("app", override("s1", 3), Source.INVENTORY);
    fabric.at(15).insert("app", override("elsewhere", 2), Source.INVENTORY);
    fabric.at(35).insert("app", override("s1", 2), Source.INVENTORY);

    assertThat(changedSince(10)).isEmpty();
  }
}
