package io.fabricwise.recorder.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.Config;
import io.fabricwise.client.Retention;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The config file, and the sets of records that nodes send each other during a sweep. */
class UpkeepFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    return List.of(
        Target.ofText(
            "retention",
            UpkeepFuzzTest::retention,
            "packets.age = 1h30m\npackets.budget = 1.5GiB # few\nmin_stay = 0s\n",
            "changes.age=90d\r\ncounts.age = 2.5d\r\nchanges.budget = 60%\nlisten = ::\ndata_dir = /data"),
        Target.of("record-set", UpkeepFuzzTest::recordSet, () -> List.of(someRecords())));
  }

  private static void retention(String text) {
    Retention retention = Config.DEFAULTS.overlaid(text).retention();
    for (StreamKind kind : StreamKind.values()) {
      assertThat(retention.ageMicros(kind)).isPositive();
      assertThat(retention.stayMicros(kind)).isBetween(0L, retention.ageMicros(kind));
      assertThat(retention.budgetBytes(kind, 1L << 40)).isPositive();
    }
  }

  private static void recordSet(byte[] bitmap) {
    RecordSet set =
        Json.read(Json.write(Map.of("d", Map.of(1, bitmap))).getBytes(UTF_8), RecordSet.class);
    new RecordSet().addAll(set);
  }

  private static byte[] someRecords() throws IOException {
    RecordSet set = new RecordSet();
    LongStream.concat(LongStream.range(1, 99), LongStream.of(70_000, 70_002, 1L << 33))
        .forEach(seq -> set.add(new RecordId("d", 1, seq)));
    return Nodes.JSON.valueToTree(set).get("d").get("1").binaryValue();
  }
}
