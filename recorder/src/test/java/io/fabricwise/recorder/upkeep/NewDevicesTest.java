package io.fabricwise.recorder.upkeep;

import static io.fabricwise.model.Times.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W926. An empty backup of day 9 was restored on day 10. Today is day 100. */
class NewDevicesTest {
  private static final long AGENTS = 10 * DAY;

  private final Map<String, Long> seqs = new HashMap<>();
  private SweepRig rig;
  private Store store;
  private NewDevices search;

  @BeforeEach
  void restore(@TempDir Path folder) throws IOException {
    rig = new SweepRig(folder, "a");
    store = rig.node("a").disk.store;
    store.agreeOn(
        new Origin("monday", 9 * DAY, 10 * DAY, AGENTS, Map.of(), Map.of(), List.of(), true));
    search = new NewDevices(store, rig.node("a").history);
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @Test
  void aListedDeviceIsLostUntilItReturnsAndOneThatIsListedLateIsNew() throws IOException {
    list("lost", 11);
    list("new", 80);
    begin("lost", 90);
    begin("new", 90);
    begin("unlisted", 90);

    assertThat(gapEndsOnDay("lost")).isEqualTo(90);
    assertThat(gapEndsOnDay("unlisted")).isEqualTo(90);
    assertThat(gapEndsOnDay("new")).isEqualTo(18);
  }

  @Test
  void anInventoryThatReturnsLateItselfShowsNothingToBeNew() throws IOException {
    list("other", 50);
    list("tor", 51);
    begin("tor", 90);

    assertThat(gapEndsOnDay("tor")).isEqualTo(90);
  }

  @Test
  void aListingMayComeALittleAfterItsDeviceButNotLongAfter() throws IOException {
    list("other", 10);
    begin("forgotten", 30);
    begin("new", 99);
    assertThat(gapEndsOnDay("new")).isEqualTo(99);

    list("forgotten", 100);
    list("new", 100);

    assertThat(gapEndsOnDay("new")).isEqualTo(17);
    search = new NewDevices(store, rig.node("a").history);
    assertThat(gapEndsOnDay("forgotten")).isEqualTo(30);
  }

  @Test
  void aSpineGoesByItsNeighboursCablesAndAKernelByItsSwitch() throws IOException {
    cable("tor", "old", 10);
    cable("tor", "new", 90);
    for (String spine : List.of("old", "new")) {
      cable("new-tor", spine, 90);
      cable(spine, "tor", 90);
      cable(spine, "new-tor", 90);
      record(
          spine,
          90,
          Tuple.of("unseen", Map.of("part", "kernel"), Map.of("listed_on", spine + ".kernel")));
      begin(spine + ".kernel", 90);
    }

    assertThat(gapEndsOnDay("old")).isEqualTo(90);
    assertThat(gapEndsOnDay("old.kernel")).isEqualTo(90);
    assertThat(gapEndsOnDay("new")).isEqualTo(17);
    assertThat(gapEndsOnDay("new.kernel")).isEqualTo(17);
  }

  private long gapEndsOnDay(String device) throws IOException {
    search.step();
    return store.history(() -> 0).coverage(device, StreamKind.STATE).holes().getFirst().to() / DAY;
  }

  private void list(String device, int day) {
    record("inventory", day, Tuple.of("switch", Map.of("name", device), Map.of()));
  }

  private void cable(String device, String peer, int day) {
    record(device, day, Tuple.of("link", Map.of("peer", peer), Map.of()));
  }

  private void begin(String device, int day) {
    record(device, day, Tuple.of("note", Map.of(), Map.of()));
  }

  private void record(String device, int day, Tuple tuple) {
    RecordId id = new RecordId(device, AGENTS, seqs.merge(device, 1L, Long::sum));
    rig.record(new StateRecord(id, day * DAY, Op.INSERT, tuple, "", List.of(), Source.INVENTORY));
  }
}
