package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.fabricwise.model.RecordId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordSetTest {
  private final Random random = new Random(1);

  /** Ranges, short lists and long ones, of devices with few and with many incarnations. */
  private Set<RecordId> someIds() {
    Set<RecordId> ids = new HashSet<>();
    for (int lives : List.of(3, DeviceRecords.LEAST_PACKED, 200)) {
      for (int life = 1; life <= lives; life++) {
        int last = random.nextInt(150);
        int oneIn = 1 + random.nextInt(3);
        for (int seq = 1; seq <= last; seq++) {
          if (random.nextInt(oneIn) == 0) {
            ids.add(new RecordId("d" + lives, (long) life << 33, seq));
          }
        }
      }
    }
    return ids;
  }

  private static RecordSet sent(Set<RecordId> ids) throws IOException {
    RecordSet set = new RecordSet();
    ids.forEach(set::add);
    return Nodes.JSON.readValue(Nodes.JSON.writeValueAsBytes(set), RecordSet.class);
  }

  private static void assertHolds(RecordSet set, Set<RecordId> ids) {
    assertThat(set.size()).isEqualTo(ids.size());
    assertThat(ids).allMatch(set::contains);
  }

  @Test
  void packingChangesNoResult() throws IOException {
    Set<RecordId> one = someIds();
    Set<RecordId> other = someIds();
    RecordSet set = sent(one);
    RecordSet copy = set.of(set.devices());

    assertHolds(set.take(sent(other)), Sets.intersection(one, other));
    assertHolds(set, Sets.difference(one, other));
    assertThat(other).noneMatch(set::contains);
    copy.addAll(sent(other));
    assertHolds(copy, Sets.union(one, other));
  }

  @Test
  void anIncarnationTakesAFewBytes() throws IOException {
    Set<RecordId> ids = new HashSet<>();
    for (int life = 1; life <= 1000; life++) {
      ids.addAll(List.of(new RecordId("d", life, 1), new RecordId("d", life, 2)));
    }

    assertThat(Nodes.JSON.writeValueAsBytes(sent(ids))).hasSizeLessThan(7 * 1000);
  }
}
