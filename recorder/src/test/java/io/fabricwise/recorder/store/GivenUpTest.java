package io.fabricwise.recorder.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivenUpTest {
  private static final String FILE = "given-up.jsonl";

  @Test
  void fullFilesAreKeptUntilTheyFillTheirShareAcrossRestarts(@TempDir Path directory)
      throws IOException {
    long line = Json.write(RecordJson.toJson(record(1))).length() + 1L;
    for (int seq = 1; seq <= 5; seq++) {
      give(new GivenUp(directory, Disk.LOCAL, 1, 3 * line), seq);
    }

    assertThat(directory.resolve("given-up.1.jsonl")).doesNotExist();
    for (int seq = 2; seq <= 4; seq++) {
      assertThat(read(directory.resolve("given-up." + seq + ".jsonl")))
          .containsExactly(record(seq));
    }
    assertThat(read(directory.resolve(FILE))).containsExactly(record(5));
  }

  @Test
  void aLineThatACrashCutShortIsWrittenOver(@TempDir Path directory) throws IOException {
    give(new GivenUp(directory, Disk.LOCAL, GivenUp.FILE_BYTES, 0), 1);
    Files.writeString(directory.resolve(FILE), "{\"device\":", APPEND);

    give(new GivenUp(directory, Disk.LOCAL, GivenUp.FILE_BYTES, 0), 2);

    assertThat(read(directory.resolve(FILE))).containsExactly(record(1), record(2));
  }

  @Test
  void aFailedWriteLosesNothing(@TempDir Path directory) throws IOException {
    GivenUp givenUp = new GivenUp(directory, Disk.LOCAL, GivenUp.FILE_BYTES, 0);
    Path obstacle = Files.createDirectory(directory.resolve(FILE));
    assertThatIOException().isThrownBy(() -> give(givenUp, 1));
    Files.delete(obstacle);

    givenUp.save();

    assertThat(read(directory.resolve(FILE))).containsExactly(record(1));
  }

  @Test
  void splitDevicesOutlastARestart(@TempDir Path directory) throws IOException {
    try (Store store = Store.open(directory, StoreOptions.DEFAULTS, _ -> {})) {
      store.saveSplitDevices(Set.of("tor-1", "tor-2"));
    }
    try (Store store = Store.open(directory, StoreOptions.DEFAULTS, _ -> {})) {
      assertThat(store.splitDevices()).containsOnly("tor-1", "tor-2");
    }
  }

  private static void give(GivenUp givenUp, int seq) throws IOException {
    ByteString entry = ByteString.copyFrom(RecordCodec.encode(record(seq)));
    givenUp.add(new StreamId("tor-1", 1, StreamKind.STATE), seq, List.of(entry));
    givenUp.save();
  }

  private static StateRecord record(int seq) {
    Tuple tuple = Tuple.of("note", Map.of("name", "two\nlines"), Map.of());
    long time = 1_800_000_000_000_000L + seq;
    return new StateRecord(
        new RecordId("tor-1", 1, seq), time, Op.INSERT, tuple, "", List.of(), null);
  }

  private static List<StateRecord> read(Path file) throws IOException {
    return Files.readAllLines(file).stream().map(Json::parse).map(RecordJson::record).toList();
  }
}
