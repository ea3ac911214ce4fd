package io.fabricwise.diagnosis.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForgottenReadsTest {
  private final MemoryHistory history = new MemoryHistory();

  @Test
  void onlyAReadOfRemovalsInsideARangeIsDoubted() {
    Forgotten forgotten = Forgotten.parse("route=100.0.0.0/8");

    assertThat(isDoubted(forgotten, "route", overlapping("100.64.0.0/24"), true)).isTrue();
    assertThat(isDoubted(forgotten, "route", KeyFilter.ALL, true)).isTrue();
    assertThat(isDoubted(forgotten, "route", overlapping("100.64.0.0/24"), false)).isFalse();
    assertThat(isDoubted(forgotten, "route", overlapping("10.0.0.0/24"), true)).isFalse();
    assertThat(isDoubted(forgotten, "acl", KeyFilter.ALL, true)).isFalse();
  }

  @Test
  void aSweepThatListedNothingIsTrustedForTheBlocksOfTheFirstRacks() {
    listRack(1, 10, "10.0.1.0/24");
    listRack(2, 20, "172.16.2.0/24");
    listRack(3, 500, "192.168.3.0/24");

    assertThat(isDoubted(Forgotten.UNLISTED, "route", overlapping("10.9.9.0/24"), true)).isFalse();
    assertThat(isDoubted(Forgotten.UNLISTED, "route", overlapping("172.16.2.0/24"), true))
        .isFalse();
    assertThat(isDoubted(Forgotten.UNLISTED, "route", overlapping("192.168.3.0/24"), true))
        .isTrue();
  }

  private void listRack(int number, long time, String prefix) {
    Tuple rack =
        Tuple.of(Relations.RACK, Map.of("rack", number, "prefix", Prefix.parse(prefix)), Map.of());
    history.add(
        new StateRecord(
            new RecordId(Relations.INVENTORY_DEVICE, 1, number),
            time,
            Op.INSERT,
            rack,
            "",
            List.of(),
            Source.INVENTORY));
  }

  private static KeyFilter overlapping(String prefix) {
    return KeyFilter.ALL.overlaps("dst", Prefix.parse(prefix));
  }

  private boolean isDoubted(
      Forgotten forgotten, String relation, KeyFilter filter, boolean withRemoved) {
    Coverage swept =
        Coverage.of(StreamKind.STATE, List.of(new Coverage.Life(1, 100, 900, 9)), List.of(), 400)
            .forgetting(forgotten);
    ForgottenReads reads = new ForgottenReads(history);
    reads.note(new Read.Select("tor-1", relation, filter, 800, 800, withRemoved), swept);
    return reads.missing().toList().contains(new Missing("tor-1", Reason.EXPIRED));
  }
}
